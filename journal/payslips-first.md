# Payslips, then statements and totals

2027-01-04. **Its order is superseded by [lanes](lanes.md).** Marks and demand stand.

This continues [scheduling.md](scheduling.md), which was written for workers who read one number.

## The problem

Our own page asks for all 14 amounts of a payment. The operator served requests in order of arrival, so each payslip waited behind the
statements of everyone before it. Simulated over the whole payday at `4127358`, seeds 1 to 6, the payslip p99 was 29, 41, 29, 91, 27 and 15 s.
And [reads that skip the ledger](key-nodes.md) leave no `Requested` event, which was the operator's only sign of demand.

All figures here are **simulated**: the real scheduler on a virtual clock, one operator, no overhead and no faults
(`cargo run --release -p veilpay-scheduler --example payday -- FILE --seed N`). The floor is 7 s. Real runs are in [results](early-figures/first-design.md).

## The order

A contract marks the handles that people wait for. Payroll marks the net pay, and operators know nothing else of it.

1. Marked and requested: a payslip.
2. Requested: the rest of a statement, totals, anything of a contract that marks nothing. A costly request goes after cheap ones.
3. Marked, and not requested yet.
4. Other covered work.
5. [Best effort](best-effort.md).

Among the first four this is one queue of due times, minutes apart, so that nothing covered starves. A due time counts from the handle's block and
not from its request. Operators hear of requests at different moments, and with six bad they must all choose alike.

An operation's priority only rises, and a request's walk through its operands ends where an earlier one of that priority began. Before, a later request that
looked cheaper walked the whole chain again, which is how a million links stopped every block.

## Is a mark a request?

Either a marked handle counts as requested, or key nodes tell operators what people ask for. Commit **47f83b6** has both, behind `--marks-are-requests`.
Cells are payslip p99 / statement p99 on `rush`.

| | Seed 1 | Seed 2 | Seed 4 |
|---|---|---|---|
| All payslips are opened: a mark is a request | 7.5 / 40.0 | 9.7 / 43.2 | 8.4 / 42.2 |
| The same: key nodes pass demand on | 7.6 / 39.8 | 9.9 / 42.7 | 8.3 / 42.0 |
| Half are opened, on 18 slots: a mark is a request | 21.3 / 61.0 | 23.6 / 70.8 | 22.0 / 75.3 |
| The same: key nodes pass demand on (kept) | 7.0 / 8.8 | 7.0 / 15.3 | 7.0 / 9.8 |

Passing demand on loses nothing when everyone looks, and wins by far when they do not. Statements and totals are unmarked, and need it anyway.

It has to be prompt. Key nodes first waited a second for votes before they told operators. With demand arriving after 1.4 s, and not 0.3, the payslip p99 on
those seeds was 8.4, 10.9 and 8.9. They now pass on a marked handle at once. An operator also keeps demand that comes before its block, or whose block is reorganized.

## What the first version got wrong

**The lane for small firms made everyone's statements late.** A small sponsor's requests could take half of the slots out of turn. With statements in it, and nearly
every firm counting as small, seed 3 of `rush` had a statement p99 of 50 s against an ideal of 31. Two changes brought it to 34. "Small" now starts at a tenth of a second
of all slots, not a second, and unmarked requests have a lane of their own with 5%. Narrowing "small" further, from a quarter of the recent work to 15%, gained
a few more seconds, but small firms' payslips then waited 21 s in the whole payday's seed 4.

**More patience made statements slower.** I expected that putting costly requests further back could only help cheap ones. But a statement that was demanded
a moment before its payslip was charged for the payslip's multiplications, and put back by several seconds. It is no longer charged for marked work.

**Strict priority starved totals.** In seed 4 of the whole payday, payslips alone fill every slot for minutes, and the totals' p99 was 268 s.

| Whole payday, seed 4 (ideal payslip p99: 23.6) | Payslip p99 | Totals p99 |
|---|---|---|
| Strict priority | 26.2 | 268 |
| After 90 s, a small sponsor's requests rank as payslips | 30.4 | 190 |
| Only its sums do | 28.1 | 190 |
| After 85 s, any sum does that would take all slots under 25 ms | 28.2 | 188 |
| Under 50 ms | 28.5 | 165 |
| Under 100 ms (kept) | 29.8 | 119 |

These rows are from successive versions, so differences of a second mean little. A firm's totals are one wait for a whole run, so letting them through is cheap for each wait
that it ends. A statement for each worker is not. The price is real: about 4 s of the payslip p99, in the one seed of six whose rush is that long. The largest firms' totals
still wait for the rush to end, up to 440 s.

## The result

The whole payday, with every statement opened and the junk attack, from [`results/simulated/payday-full.json`](../results/simulated/payday-full.json). Limits are in brackets.

| Seed | Payslip p99 | Small firms | Statement p99 | Totals p99 (120) | Slowest chain sum |
|---|---|---|---|---|---|
| 1 | 7.0 (9.8) | 7.0 | 97.9 (129.6) | 91.1 | 29.4 |
| 2 | 9.6 (11.5) | 7.0 | 145.5 (147.3) | 91.8 | 51.9 |
| 3 | 7.0 (9.8) | 7.0 | 74.5 (85.8) | 88.2 | 7.0 |
| 4 | 30.0 (30.5) | 7.0 | 289.5 (382.7) | 119.4 | 168.3 |
| 5 | 7.0 (9.8) | 7.0 | 91.5 (130.2) | 87.4 | 7.0 |
| 6 | 7.0 (9.8) | 7.0 | 43.4 (63.6) | 62.6 | 7.0 |

Three of these are within 2% of their limit, and the two numbers in the last table's kept row were chosen on seeds 2 and 4. So expect other seeds with a rush that long to miss. While tuning I also
simulated `rush` on this round's two named seeds, 2701 and 5813, so for the order of work they are not fresh.
