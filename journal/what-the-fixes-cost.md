# What the fixes cost on payday's path

`4cd33282` against `4c6f3849`, which has the new code for firms and tokens and the fixes for overload. They ran alternately on an otherwise idle machine of 32 AMD EPYC cores, with `veilpay-lab bench --scenario scenarios/NAME.toml --seed 97101`. No run had a violation.

| `payday-small`, three runs each | `4cd33282` | `4c6f3849` | Limit |
|---|---|---|---|
| Payslip, p99 in s | 7.08, 7.10, 7.10 | 7.09, 7.11, 7.09 | 7.5 |
| Cold payslip | 8.00, 7.90, 8.14 | 7.66, 7.88, 7.78 | |
| A firm's total | 25.7, 17.2, 30.3 | 24.0, 31.3, 24.8 | 20 |
| Until funded | 46.0, 37.8, 51.2 | 45.0, 52.2, 45.0 | |
| Gas for a payment | 526,600 | 545,200 | |
| Gas for a hire | 237,900 | 239,200 | |
| Gas for a firm | 973,300 | 991,100 | |

| `flood`, one run each | `4cd33282` | `4c6f3849` | Limit |
|---|---|---|---|
| Payslip, p99 in s | 7.03 | 7.02 | 7.8 |
| Decryptions a second | 2,055 | 2,053 | 1,950 |
| Gas for a payment | 355,700 | 363,500 | |

The wait for a payslip is the same, and a payment takes 2 to 4% more gas.

**A firm's total missed its limit** in two of three runs before, and in all three after. The ranges overlap, so these runs neither show nor rule out a change. The cause of the miss was not looked for.

## The later fixes

`3e2017c4` ran alternately against two later commits, on `flood` with seed 97201. No run had a violation. The machine was shared with others, so the last row says how long its cores waited for the host's.

| Three runs each | `3e2017c4` | `aec72e98` | `3e2017c4` | `75c94b68` | Limit |
|---|---|---|---|---|---|
| Payslip, p99 in s | 7.05, 7.05, 7.04 | 7.06, 7.30, 7.35 | 7.05, 7.10, 7.05 | 7.08, 7.04, 7.05 | 7.8 |
| Old value, p99 in s | 0.26, 0.26, 0.26 | 0.29, **3.49**, **3.76** | 0.26, **1.51**, 0.27 | 0.89, 0.27, 0.26 | 1 |
| Gas for a payment | 363,500 | 365,300 | 363,500 | 365,700 | |
| Funding gas for a payment | 34,400 | 36,000 | 34,400 | 36,300 | |
| Waiting for cores, in s | 51, 29, 56 | 276, 221, 271 | 3, 336, 104 | 184, 114, 31 | |

A payment takes 0.6% more gas. All three misses came in runs that waited over 200 s for cores, and one of them is the earlier commit's. That points to the host, and does not prove it. `75c94b68` also has `5aea5bea`, which cures one way in which a stall made gateways ask more key nodes.

## From `eb69e842` to `a02a16ad`

`payday-small`, seed 98317, three runs each in turn on 32 cores. No answer was wrong. Bold figures missed their limit.

| | Before | After |
|---|---|---|
| Payslip p99, s | 7.31, 7.03, **7.83** | **7.58**, 7.05, 7.03 |
| Slowest of eight cold payslips, s | 7.43, 7.32, 7.55 | 7.58, 7.52, 7.64 |
| A firm's total, p99, s | **27.1, 21.0, 30.1** | **22.9, 21.0**, 18.3 |
| Gas for a payment, median | 551,484 | 551,877 |
| Waiting for the host's cores, s | 148, 19, 286 | 40, 9, 2 |

The totals follow the wait for cores, so they show no gain. Cold payslips were slower in each pair, which so few runs neither prove nor rule out.
