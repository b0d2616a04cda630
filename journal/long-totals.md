# Long totals wait behind statements

2027-01-08. [The docs](../docs/quotas.md#the-order-of-work) give the rules. Figures are **simulated** unless they say otherwise: the real scheduler on a virtual clock,
by `cargo run --release -p veilpay-scheduler --example payday -- FILE --lost-percent 0.5`. Waits are p99, in seconds.

## The problem

In `payday-quarter` on 39 machines, [statements took 91 and 99 s](lists-and-paths.md#a-quarter-of-payday). The limit is 82, `ideal.py` gives 55, and the model gave 73.
In that rush payslips take about 85% of the slots, so each further 1% costs statements 9 s.

The model lacked the flood, funding, and the proof of cover before a first advance. With those (`ac232dd8`), one cause after another:

| Load | Statements |
|---|---|
| Payslips and statements alone | 55.4 |
| Employers read their totals, whose seven additions a payment the ideal leaves out | 72.1 |
| Advances and loops | 75.6 |
| Funding | 77.1 |
| The flood | 84.2 |
| Slots lose 0.5%, as measured | 89.0 |

The flood reads old values, and I had not expected it to cost slots. But each batch's running totals are granted too, and one request for those raises the whole chain before them, while the firm is still paying.

The model then agrees with the second real run elsewhere: totals 90 against 93, the flood 32 against 36, and 89,000 extra additions against 86,000.
The other 2 and 10 s are less than what old values, which need no slot, waited at the gateways in those runs. I take that for their cause, and for the advances', which take 14 s here and four more blocks in a real run.

## The options

So nearly all of the gap is totals. One firm's are 760 core-seconds for one reader, and stood ahead of every newer statement, which costs 0.04. All options are in `efc7a5f1`, behind flags of the model.
A cell is statements / totals / the slowest total.

| | `payday-quarter` | Its payslips | On seed 105 | `payday-full` |
|---|---|---|---|---|
| One line, as before | 89 / 90 / 94 | 7.4 | 164 / 101 / 167 | 116 / 92 / 131 |
| All totals behind statements, with a lane for the lightest half | 58 / 120 / 287 | 7.3 | | |
| A sponsor's totals join the line at the pace of one slot | 68 / 94 / 263 | 7.5 | 138 / 109 / 220 | 102 / 103 / 236 |
| Of half a slot | 59 / 107 / 294 | 7.5 | 137 / 120 / 283 | 101 / 116 / 234 |
| Long totals behind statements, with no lane | 58 / 180 / 299 | 7.4 | | |
| With a lane of 6% for all | 73 / 91 / 272 | **9.7** | | |
| For the lightest half | | | 149 / 93 / 214 | 106 / 91 / 207 |
| **For the lightest quarter** (kept) | 60 / 91 / 318 | 7.4 | 138 / 93 / 243 | 99 / 91 / 232 |

**No number was fitted.** A total is long if it is parked, which has always meant a chain of 3 s: half of the wait for finality, beyond which even idle slots cannot make it prompt. That is 600 workers at the default costs, and no other length was tried.
The lane's wait and share are those of the other totals, and its quarter is that of the payslips' lane. Of a quarter and a half, the table chose.

**The price is the slowest total,** and that firm's funding: the largest firms wait for a lull, or at worst for the 1,800 blocks after which all work passes.
The pace bounds that delay by the firm's size, and I expected it to win. But it holds up every middling firm, gives the largest ones work that they cannot finish in time anyway, and its slowest total is hardly sooner.

On seeds that played no part in the design:

| Statements | Ideal | Before | After | Totals, before and after |
|---|---|---|---|---|
| `payday-full`, 31039 | 122 | 166 | 147 | 92, 91 |
| 31040 | 51 | 70 | 59 | 64, 74 |
| 31041 | 86 | 168 | 124 | 93, 91 |

On the quarter's seeds 101 to 106, on which the options were compared, statements went from 1.16 to 1.90 times the ideal to 1.07 to 1.51.
`national`'s slowest total goes from 76 to 78, and on seed 31039 from 46 to 59. Nine small scenarios on four seeds each kept every figure that has a limit, but for one recovery of `outage`, which went from 22 s to 25.

## The lane of advances was too narrow

With its cover, a first advance costs 0.4 core-seconds. In `rush-mixed` that is 5% of the slots, and the lane had 4%. Means of seeds 101 to 130, with the seeds that miss in brackets:

| Lane | Advances, of which the model must show 16 at most | Payslips above the ideal, 3 at most |
|---|---|---|
| 4% | 44 (all) | 2.1 (11) |
| 6% | 17 (10 or more) | 2.7 (13) |
| **8%** | 15 (none) | 3.0 (15) |

A lane that is narrower than its own traffic is none, so it has 8%. It saves up no more than before. No figure above changes by that, since a payday's advances take under 1%.

## What a model with no overhead still misses

- **`rush-mixed` cannot hold both limits** on about half of the seeds, as that table shows. `rush` is more than 3 s above the ideal on 3 of those 30.
- **`outage` recovers in 17 to 25 s** on four seeds, against 20.
- **Payslips of `payday-full` miss on seeds 4 and 7** of the first ten. The old order misses too under this fuller load, but on seed 4 the second lane adds 2.6 s. Narrower lanes only move the miss to totals, so they stay. These runs lost no slot time:

| Payslips / totals | Seed 4, limits 30.5 / 120 | Seed 7, limits 28.8 / 120 |
|---|---|---|
| The old order | **33.3** / 111 | **29.5** / 96 |
| Kept. Payslips are the same with 4% for advances. | **35.9** / 119 | **29.1** / 92 |
| 4% for short totals and 2% for long ones | **32.9** / **154** | 28.2 / 110 |
| No lane for long ones | **31.8** / **228** | 26.6 / **229** |
