# The third round

Reads now [subscribe once and are pushed](../reads-that-cannot-collapse.md). Waits are in seconds, and a figure that misses its limit is in bold. **All runs but `payday-small` are emulated: the pad waits.**
No run that was checked has a violation. On many machines, votes and shares were not recorded. The newest figures come first.

## Old against new

`c5179cf` and the new code took turns on 32 cores. Each cell has three seeds, in order. Waits are p99 unless they say otherwise, and the reports were not kept.
Since `51c4ab9` the benchmark verifies statements apart from payslips, which favours the new code in `rush`.

**`aadd932`, on seeds 43741 to 43743.** It lacks only the last four changes to the product, of which `594281d` should help in a rush.

| Scenario | Figure | `c5179cf` | `aadd932` | Limit |
|---|---|---|---|---|
| `rush` | Payslip | 8.92, **12.9**, 8.46 | 7.08, 12.4, 7.12 | 10, 12.5, 10 |
| | Small firms | **8.84, 9.35, 8.36** | 7.11, 7.05, 7.15 | 8 |
| | Statement | **77.9, 98.7, 59.9** | 46.7, 52.5, **41.5** | 54.8, 74.6, 36.2 |
| | Totals | **63.6, 90.5**, 56.3 | 46.1, 52.1, 41.5 | 60 |
| | Old value | **13.1, 35.1, 8.76** | 0.67, 0.79, 0.76 | 2 |
| | Asks for a request | | 21.9, 25.7, 20.8 | 42 |
| `rush-mixed` | Payslip | | 8.08, **14.1**, 7.10 | 10, 12.5, 10 |
| | Advances | | 9.10, **32.4**, 9.12 | 20 |
| | Slowest chain sum | | 36.4, 37.7, 37.2 | 50 |
| | Totals | | 53.3, 56.2, 48.2 | 60 |
| `outage` | Payslip max | | **70.5**, 28.4, 28.7 | 35 |
| | Recovery | | **59.4, 27.6, 31.2** | 20 |

In all three runs of `outage` the benchmark names itself as a bottleneck. Why the first was so much worse is not known. Operators were 5 to 11% busier in `rush` than before.

**`398062d`, on seeds 14720 to 14722.** That machine was short of cores: for each group of runs its processors waited for their host for 80 to 1,500 s in all, and longest on the third seed.

| Scenario | Figure | `c5179cf` | `398062d` | Limit |
|---|---|---|---|---|
| `flood` | Payslip | **10.5, 8.05, 43.5** | 7.10, **8.10, 8.75** | 7.8 |
| | Old value | **13.0, 3.99, 64.0** | 0.97, **23.8, 37.3** | 1 |
| | Decryptions a second | 2,351, 2,212, **1,873** | 2,109, **1,907, 1,838** | at least 1,950 |
| `flood-ledger` | Payslip | | 7.09, 7.55, **8.98** | 8.5 |
| | Flood | | 7.62, **19.0, 11.8** | 10 |
| `hostile-peers` | Payslip | | 7.84, 7.74, **8.76** | 8.5 |
| | Inclusion | | **4.22**, 1.43, **2.41** | 2 |
| `stampede` | Payslip max | | 84.6, 83.5, 82.8 | 95 |
| | Recovery | | 36.7, 45.6, 49.5 | 60 |
| | Asks for a request | | 35.3, 35.0, 35.6 | 42 |

Wherever the new code misses in `flood` and `flood-ledger`, the benchmark names itself as a bottleneck. It does not in `hostile-peers`.

## The last code, on a quiet machine

Single runs of `594281d`. The reports are in [round-3](../../results/round-3).

| Scenario | Seed | Payslip | Others |
|---|---|---|---|
| `flood` | 22850 | 7.03 | Old value 0.15, and 2,062 decryptions a second |
| `hostile-tenants` | 22850 | 7.08 | Totals 7.07, drain 7.5, and 589 MB an operator |
| `overload` | Its own | 26.1 | Small firms 7.02, slowest totals 63.9, drain 16.5 |
| `payday-small`, with the real pad | 22850 | 7.02 | Totals **27.1** (limit 20), drain 7.5 |
| `storm` | 22850 | 21.1 | No violation |

Why the slowest totals of `payday-small` took so long is not known. The scheduler's simulation of that seed gives 7.6, but with more cores than the machine has for 20 operators.

## On many machines

**`ramp`** offers ever more old values beside payslips, to 13 four-core key nodes. [The journal](../gate.md#what-it-came-to) has the figures. The peak was 10,019 answers a second on one set of machines, and 6,690 to 6,980 on a slower one.
Up to three times that load the rate held within a tenth, and the payslip p99 was 7.07 to 7.14. With gateways on two cores it was 7.31, but the other answers fell to a fifth. `ramp.py` draws the plot.

![Answers against offered load](../../results/round-3/ramp.svg)

**[`payday-quarter`](../../results/round-3/payday-quarter.json)**, of `6af079a`, ran on 39 machines and 170 cores, with two-core gateways and four-core key nodes. The report counts only the machine that led the load.
Two key nodes were killed from outside the benchmark, as the scenario says. Late in the run, four bad operators were also restarted, and a fifth was wiped.

| Payslip | Small firms | Statement | Totals | Old value | Drain | Operator's memory |
|---|---|---|---|---|---|---|
| **17.6** (limit 9) | 11.1 | **239** (82) | 211 | 59.7 | 15.2 (30) | 1.3 GB |

It no longer collapses. It misses because [the operators' slots stood idle](../a-quarter-of-payday.md#the-second-run-no-collapse-and-slots-that-stand-idle) for up to 15% of the rush. That is partly mended since, and was not run again.

![Waits and backlog over a quarter of payday](../../results/round-3/payday-quarter.svg)

## An operator's return

On a committee of four and a very busy machine, a wiped operator voted on new work after 5.2, 6.8 and 6.3 s with a history of one million operations, and after 9.9 and 6.2 s with ten million. It took at most 1.4 GB.
[The journal](../catching-up.md) has more. In a long rush, a restart takes over a minute.

## Earlier: before the gate

`c5179cf` and `7f68ad0` took turns on 32 cores that ran nothing else. Each cell has the seeds 32616, 32617 and 32618, in that order. Waits are p99. The reports were not kept.
`7f68ad0` is from before the gateway's last two changes and the fixes that followed the attack on it.

| Scenario | Figure | `c5179cf` | `7f68ad0` | Limit |
|---|---|---|---|---|
| `rush` | Payslip | 9.13, **10.1**, 11.0 | 7.05, 8.83, **11.7** | 10, 10, 11.3 |
| | Small firms | **9.26, 10.2, 9.67** | 7.08, 7.03, 7.11 | 8 |
| | Statement | **75.9, 90.3, 96.1** | 42.5, 51.5, 67.2 | 56.6, 69.0, 72.8 |
| | Totals | **70.4, 79.8, 81.0** | 47.0, **66.7, 65.1** | 60 |
| | Old value | **16.6, 27.7, 26.8** | 0.76, 1.11, 1.98 | 2 |
| | Asks for a request | | 21.2, 24.8, 26.3 | 42 |
| | Busy cores of all key nodes | 9.9, 11.2, 11.2 | 5.9, 7.1, 7.2 | |
| `flood` | Payslip | 7.12, **10.1, 8.76** | 7.07, 7.34, 7.76 | 7.8 |
| | Old value | **1.12, 17.9, 6.09** | 0.18, **2.08, 5.56** | 1 |
| | Flood | 1.12, **17.9, 6.38** | 0.19, **2.06, 5.59** | 2 |
| `payday-wide` | Payslip | | 7.04, 7.04, 7.04 | 7.5 |
| | Cold payslip | | 7.06, 7.03, 7.03 | 8 |
| | Asks for a request | | 13.3, 13.3, 13.3 | 15 |

**On the third seed of `rush`, payslips were slower than before.** Small firms were not, so we suspect the order in which operators compute for the large ones. That was not shown.
Operators also used 4 to 9% more processor time in `rush`, and 14 to 20% more in `flood`. In `flood` on the third seed, inclusion rose from 1.06 to 1.77.

### On one machine

These are of `6d2d662`, on fresh seeds and 32 cores that had other work too, at load averages from 20 to 120. **All but `stampede` are single runs.** The reports are in [round-3](../../results/round-3).

| Scenario | Seeds | Figure | Result | Limit | Before |
|---|---|---|---|---|---|
| `stampede` | 27949, 27950 | Payslip max | 82.6, 83.5 | 95 | **141** |
| | | Recovery | 25.1, 26.0 | 60 | |
| | | Asks for a request | 35.6, 35.7 | 42 | |
| `flood-ledger` | 27949 | Payslip p99 | 7.11 | 8.5 | **9.75** |
| | | Flood p99 | 7.32 | 10 | **21.5** |
| | | Decryptions a second | 2,084 | at least 1,950 | |
| `hostile-tenants` | 27949 | Payslip p99 | 7.07 | 8 | 7.08 |
| | | Totals p99 | 7.08 | 15 | 7.78 |
| | | Drain | 7.7 | 30 | |
| | | Operator's peak memory, MB | **703** | 600 | **603** |
| `hostile-peers` | 27949 | Payslip p99, and max | 7.68, 7.72 | 8.5, 12 | 7.60 |
| | | Inclusion p99 | 1.03 | 2 | |

"Before" is from [the second round](round-2.md) and its review, on other seeds, and was not alternated with these. In `stampede` on 27950 the benchmark names the machine's load as a bottleneck.
A third seed, 27951, was interrupted to free the machine, and has no result.

`failures-at-peak` was run once on `0316bbf`, with seed 27949 on a quiet machine. The payslip p99 was 9.23 and the longest wait 11.5, where the limits are 11 and 15. The second round had 8.62 and 10.8, on another seed.

![Waits and backlog while the key nodes have no quorum](../../results/round-3/stampede-27949.svg)

### On many machines: the gateway collapsed

Single runs. The figures were read from the benchmark's progress and the nodes' metrics, and there are no reports.

**`ramp`**, on 43 or 44 machines, with four-core key nodes and eight-core gateways. The peak should be 10,000 answers a second, and should hold within a tenth with payslips at the floor.

| Code | Beyond the peak | Payslips | What was found |
|---|---|---|---|
| Before `7f68ad0` | Half a million calls gathered at the gateways | **p99 21** | The client queued calls in its HTTP/2 stack |
| `7f68ad0` | Answers fell from **7,500** a second to **1,000** | | The gateway's task for key nodes queued behind its callers |
| `31f9ee5` | About **6,000** a second | **Starved:** 10,000 waiting | Thirteen queues under one lock |
| `03bfa6e`, offered up to 20,000 | **6,300 to 7,000** a second | **Starved:** 12,000 waiting | The lock itself, from 7,500 offered a second |

**`payday-quarter`**, of `7f68ad0`, on 39 machines and 136 cores, with two-core gateways. It kept up for 900 s. When the flood began, about **85** amounts were opened a second, and the requests that waited grew from
60,000 to 237,000. Gateways were 78% busy and key nodes 10%. Restarting the gateways as `03bfa6e` gave 100 to 500 a second, and the run was stopped at about 1,350 s.
**That is no better than `c5179cf`, and came sooner:** that one fell to 250 a second after 17 minutes, when a rush and the loss of two key nodes had joined the flood.

## Costs

| | Before | Now |
|---|---|---|
| A key node's work for a payslip, and a statement, in us | 327, 3,620 | 243, 1,680 |
| A reader's | 1,650, 17,240 | 1,220, 7,170 |
| Calls to the ledger by `veilpay payslip` | 36 | 7 |
| The worker's page, with 104 payslips and 50 ms round trips | 347 calls, 12.8 s | 10 calls, 0.4 s |

[One proof](../one-proof.md) and [cheap payslips](../cheap-payslips.md) say how these were measured.
