# Showing a sum without its parts

2027-01-04

## The problem

Limbs never carry, so whoever opens a sum sees the sum of each byte of what was added. The threat model called that "a little more than the value".
An independent review showed that it can be everything. Take a year's gross of twelve pays with one bonus, try each salary in steps of $50, and keep
those whose limbs match. One is left.

`test_aTaxAuthorityCannotTellTheSalaryFromTheBonus` plays that attack on the limbs that the authority sees, and failed.
[`limb-sums.py`](limb-sums.py) gives the rates below, for salaries of $2,000 to $12,000 and bonuses of up to $20,000.

`fold` would do, but it puts the whole value in one limb. A single payment in micro-dollars already has a folded bound of 2^47, and limbs above 2^42 cannot be decoded.

## The options

All ways to write one value differ by an *encoding of zero*: take `256 c` from one limb and add `c` to the next. A contract can make one from any
encrypted `c`, as `c.mul(256) - c.mul(255) - c`, because multiplying by 256 shifts the limbs and multiplying by 255 does not.

| | A fresh input, checked equal | Blinding with a random `c` | **The exact carries as `c`** |
|---|---|---|---|
| What still leaks | Nothing, if the check is zero. Otherwise the check **publishes** the difference, which for a rejected input is the sum itself. | It depends on the mask: see below. | Nothing. Every limb but the last is a byte, and a value has one such form. |
| Can the employer falsify it? | No, once the check is settled | No | No |
| Must the employer read the sum? | Yes | No | Yes |
| Inputs for a year's figure | One of 8 limbs | 3, or 4 for a firm's totals | 2 |
| Steps after reading | A transaction, a public decryption, a second transaction | One transaction | One transaction |
| The outsider's decoding | Bytes | Limbs of 2^32 or 2^40 | Bytes |
| Changes to the executor | A `fold` beyond 2^42, which ends the rule that every handle can be decoded | None | None |

Only the last was built. The others' costs are counted, not measured.

Blinding hides a carry only as far as the mask is larger than the carry's range, and that range grows with the firm:

| Mask for each carry | Salary guessed from a year's gross | A run's gross tells bonuses from salary: 50 workers | 2,000 | 50,000 |
|---|---|---|---|---|
| None, as it was | 100% | always | always | always |
| 8 bits | 26% | always | always | always |
| 16 bits | 3.5% | 4% | 95% | always |
| 24 bits | 3.5% | 0.02% | 0.7% | 15% |
| 32 bits | | 0.00006% | 0.003% | 0.06% |
| Exact carries, or the value alone | 3.5% | never | never | never |

The last three columns are the chance that the limbs rule out one of two histories with the same total: bonuses paid as bonuses, or as salary.
A mask of 32 bits is about the most that the bound allows. It makes limbs of 2^40, and a browser takes nine seconds for one of 2^38; an auditor opens 37.

Also weighed: having key nodes fold their shares. The reader would have to search for a whole value, 2^48 for a large firm's run, and every client and key node would change.

## The choice

`Veil.normalize` takes the exact carries. It has the first option's perfect hiding and the second's proof by construction: whatever `c` is, zero is added.
An input's limbs are bytes, so each carry comes as one to four digits, and their number follows from the public bound alone.

The price is that the employer must open the sum. It could always open a run's totals. It could not open a worker's year, and `prepareTaxes` now lets it
read the gross and the three taxes. Those are sums of its own salaries and bonuses at public rates. The net, which holds the advances, stays closed.

| Measured by forge, with inputs of 992 bytes | Before | After |
|---|---|---|
| Grant an auditor a run of 20 | 436,000 gas | 1.35 M, with 14 inputs |
| Grant a tax authority one worker's year, in a batch of 20 | Four grants | 133,000 to prepare and 839,000 to grant, with 8 inputs |
| A regular payment | | Unchanged |

A worker's year costs the operators about 0.8 s at the default pads, as much as three payments.

Carries hide the parts of one handle only. A pay batch can land between the opening and the grant, so the grant names the handles, and reverts if they have changed.
Carries also say much about the value, so both SDKs make them only for a verified application that holds the sum.

## Others of the same kind

| Where | Finding |
|---|---|
| A worker's debt | **Leaked, and fixed.** It was the sum of the draws, and reached the employer in a run's net. It is now the limit less the remainder, whose limbs follow from the limit and the total. |
| A run's net, for the employer | **Left.** It holds limb sums of the borrowers' debts. With debts in $50 steps, an employer guesses the set of two in 42% of cases against 19% from the value, and of four in 6% against 1%. Paying in batches of one tells it each debt exactly, so normalizing would protect nobody. |
| Tally's total, and the check of an advance | Both were folded already, so a failed advance shows one number. |
| A worker's own sums | Their parts are the worker's own payslips. |
| The guide and the library | They told authors to `fold`, which reverts for most sums, and understated the leak. Both now give the rule, and the two ways to keep it. |

## What went wrong on the way

- The contracts' tests evaluated values and not limbs, and neither SDK returned limbs, so no test could have seen this leak. The tests now evaluate both.
- A tax authority opens new handles now, so its reads dropped out of the worker's list of readers. The page now follows the copies too.
