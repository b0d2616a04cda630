# Deep chains and hot accounts

2027-01-04. **When a shortcut is taken has changed since: see [lanes](lanes.md).**

## The problem

5,000 additions in a row are 25 s on one core however many are idle, and an account that takes 300 additions a second
needs one and a half seconds for each second. Simulated with serial chains, `deep-chains` gave 26 s for a sum and 36 s
for the hot account, and growing.

## The design

Addition is associative to the bit, so a later link equals an earlier one plus the sum of the terms between them. The
scheduler cuts an awaited chain into stretches of √n links, adds a node for each partial sum, and points the last link
of each stretch at it. That is only a rewrite of the graph (`shortcut.rs`): queueing, retries, pad and reverts need no
special case, and the skipped links fill in afterward, all stretches at once. It costs one extra addition for each link.

A tree of depth log n would finish sooner on paper. But 2√n links is 0.7 s for 5,000 and 2.7 s for the largest firm's
73,000, which finality hides, so it was not built.

## When to use it

Simulated, at commit **152c965**, which has all four rules. Cells are chain max / hot p99 / totals p99 / seconds from
the last due time until all is computed. Payslip p99 was 8.0 in every cell.

| `deep-chains` | 32 slots (idle) | 12 slots | 9 slots (none idle) |
|---|---|---|---|
| Never | 26.1 / 36.2 / 8.0 / 8 | 31.0 / 36.8 / 8.0 / 9 | 69 / 39 / 11.3 / 11 |
| Always | 8.0 / 8.0 / 8.0 / 1 | 10.5 / 8.2 / 8.0 / 1 | 56 / 14 / 21.3 / 23 |
| When little is demanded | 8.0 / 8.0 / 8.0 / 1 | 10.5 / 8.8 / 8.0 / 1 | 78 / 28 / 19.4 / 21 |
| When little is left at all (kept) | 8.0 / 8.0 / 8.0 / 1 | 10.7 / 14.7 / 8.0 / 1 | 69 / 39 / 11.3 / 11 |

| Whole payday: payslip p99 / totals max / extra additions | 64 slots | 72 slots | 96 slots |
|---|---|---|---|
| Never | 97 / 993 / 0 | 53 / 541 / 0 | 9.7 / 130 / 0 |
| Always | **252** / 1,782 / 5.7 M | 53 / 382 / 5.0 M | 9.6 / 84 / 1.6 M |
| Kept | 97 / 993 / 0.2 M | 53 / 440 / 0.7 M | 9.7 / 130 / 0.1 M |

"Always" is the better rule wherever there is any room, and ruins payslips where there is none. The kept rule takes a
shortcut only if all remaining work, spread over all slots, would take less than half of the chain's serial time. It
never hurt payslips, and gives up some of the gain in between.

## Wrong guesses

- I first counted only demanded work as competition. Work that nobody has asked for yet is the next minute's demand:
  before requests had `patience`, that rule took payslips from 9.4 s to 19.8 s at 9 slots.
- Chains that had to wait for idle slots were measured again in every block. No small scenario noticed; over the whole
  payday that walk was 87% of the scheduler's CPU. A chain only gets shorter, so its old length now decides.

A chain whose terms are its own links (Fibonacci) is left alone, and one that nobody reads stays serial.
