# What lanes cost, and who waits after a standstill

2027-01-08. [The docs](../docs/quotas.md#the-order-of-work) give the rules. This follows up the misses of [long-totals](long-totals.md#what-a-model-with-no-overhead-still-misses).
Figures are **simulated** unless they say otherwise, with slots that lose 0.5%. Waits are p99, in seconds. Every option is in `04825a10`, behind variables of the environment.

## `outage` recovers slowly: not cured

A real run on seed 22136 took 29.3 s against 20, on a machine that was too small. The model took 22.5, and missed on 12 of seeds 101 to 130.
The returning operator had done all old payslips after 10.6 s. The last to open were old statements and totals: three seconds of work, which stood behind every new payslip.

| Option | Verdict |
|---|---|
| New payslips always yield while finality hides their wait | Not built. It would gain about 3 s, and spend on every day the slack that a rush needs. |
| A request passes a payslip that is several times younger | Not built. In a rush, statements are as old as these, and must not pass. |
| After a standstill, requests for the work of its blocks go first | An independent review broke it. It never lapsed, so a sponsor could ask half a minute later for what it had saved, and payslips waited 16 s for 1. |
| The same, only for work that was in time, and it lapses (`7ba4e3ba`) | No sponsor gains by it, and the figures below are the same for both. It landed, and was taken out again: it puts statements in front of payslips, which promise R18 forbids. It never met a real `outage`. |

| Seeds 101 to 130, mean / worst | Recovery | Misses | Statements | Totals | Longest payslip |
|---|---|---|---|---|---|
| **Payslips first, as it is** | 18.4 / 32.3 | 12 | 33.4 / 43.3 | 33.6 / 43.2 | 22.9 / 27.0 |
| With that rule | 12.2 / 24.4 | 3 | 28.6 / 38.3 | 28.9 / 37.4 | 22.9 / 27.0 |

Those paid just after the repair would pay for it. On seed 22136, recovery falls to 14.0. Of the 1,719 later payslips, 636 are late where 283 were, and the slowest takes 12.8 s for 10.5.

Even so, seeds 101, 105 and 128 miss, with 22 to 24 s. Their outage holds up 2,250 to 2,470 payments, whose requested work alone takes all slots 16 to 18 s. Small firms' new payslips pass it in their lane. An operator that closed that lane might just hold, and a real one also needs a second or two to start.

## `rush` and `rush-mixed`: not cured

How far payslips are above the ideal, on seeds 101 to 130, as mean / worst (seeds above 3):

| | `rush` | `rush-mixed` | What else it does |
|---|---|---|---|
| No lanes | 0.4 / 0.9 | 0.4 / 0.9 | Small firms miss on 13 seeds, and advances on all. |
| Only the lane of advances | 0.5 / 1.0 | 1.8 / 4.2 (8) | Small firms miss. |
| Only that of small firms | 1.1 / 5.5 (3) | | |
| **Both, as before** | 1.2 / 5.9 (3) | 3.0 / 8.5 (15) | |
| Small firms enter after 5 blocks, not 4 | 1.1 / 4.9 (3) | 2.8 / 8.5 (15) | |
| After 6 | 0.9 / 3.9 (3) | | Small firms take up to 7.5 of their 8, before any overhead. |
| Only two thirds of the sponsors may enter | 1.2 / 5.9 (3) | | |
| No sponsor counts for over 5% of the work | 1.2 / 5.5 (3) | | |
| Loops stay out of the lane of advances | | 2.8 / 8.2 (13) | A loop then waits for any length of overload. |
| That, after 6 blocks, for 60% of the sponsors | | 2.3 / 7.5 (13) | |

So the cause is the other limits, which `ideal.py` knows nothing of. Advances take 5.6% of the slots all through the rush, and small firms a fifth, which stretches whatever a large firm waits.
I had guessed that the lane let in far too many. It lets in a quarter of the work, where small firms are 19%.

[deadline-model.py](deadline-model.py) gives the best that any order can do, for an operator that knows which firms are small, holds them to `rush`'s 8 s, and does only payslips and advances. In `rush-mixed` its longest wait is 3.5 to 3.8 s above the ideal on seeds 121, 123 and 124.
Even if it leaves one request in 100 for ever, it misses on 121 and 124. **On the other 12 seeds, and on the 3 of `rush`, such an operator would hold and ours does not.**
No option was kept: each spends the slack of another limit, and together they cure two seeds of 15.

## `payday-full` on seeds 4 and 7: not cured

There payslips alone fill the slots for minutes, and totals may wait only two. All rows but the last play only the rushes, which moves the flood's draws, so allow half a second.

| Payslips / totals | Seed 4, limits 30.5 / 120 | Seed 7, limits 28.8 / 120 |
|---|---|---|
| As it is | **38.4** / **120.1** | **30.4** / 92 |
| Totals enter their lanes after 110 blocks, not 90 | **36.8** / **122** | **28.8** / 112 |
| Those lanes yield to late payslips until then | 30.5 / **212** | 27.0 / **164** |
| No lanes for totals | 28.6 / **269** | 26.5 / **228** |
| Small firms enter after 5 blocks, and only two thirds of the sponsors | **35.8** / 119 | **28.9** / 92 |

Without lost time, letting in only two thirds of the sponsors gives 35.1 and 28.1, and so cures seed 7. It was not kept: a few dozen sponsors with one operation each could then shut small firms out.

So totals cause it, and on seed 4 every order that was tried misses one limit or the other. That is no proof that all must. The cure is [more slots](../docs/capacity.md#how-many-slots-a-payday-needs).

## The largest firms' totals

In the quarter, statements waited a minute only for the 80 s of the peak, but stayed behind for another 100 s. Long totals got nothing all that time, and then needed 70 s more.
Now one ranks with statements once it is far older than they are. A cell is statements / the slowest total.

| It passes after | `payday-quarter` | `payday-full`, seed 31041, where statements may take 129 |
|---|---|---|
| Never | 60 / 318 | 124 |
| 90 blocks more than statements | 67 / 167 | |
| Three times their wait | 67 / 190 | |
| 90 blocks and twice their wait | 60 / 210 | **129.4** / 234 |
| **90 blocks and three times** | 60 / 236 | 124 / 245 |

So that seed chose the factor. On seeds 52001 to 52003, first played after that, statements did not change, and **the slowest total gained only 3 or 4 s** of 160 to 184. It helps only where a rush has a long tail.
Doing more takes slots from statements, one for one.

## `national`

It holds in the model with no change. Payslips, small firms and statements take 7.0, the median total 6.5, and the slowest 78. All is computed 8 s after the last payment. On seed 31039 the slowest total takes 59.

The backlog peaks at 2.0 million operations, nearly all unrequested. So **a block's batch is complete only up to 77 s later,** and until then its values are read by votes and not by a path. The model now prints that as `until_complete_s`.
