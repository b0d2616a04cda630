# The second round

Waits are in seconds. Since payslips are read without the ledger, their floor is 7. **These are single runs on each scenario's own seed, and all but `payday-small` are
emulated: the pad waits.** They were not alternated with the baseline, and the seeds 2701 and 5813 have not been run. None has a violation.
A figure that misses its limit is in bold. [The baseline's](../baseline.md#the-second-rounds-baseline) figures are those of `f99b099`.

## On one machine

32 cores that ran nothing else. The middle column is of a tree close to `c193ab7`, before the ledger had Raft; its reports were not kept. The last is of
`8b13dbf`, with Raft and the [changes for a machine that is short of cores](../short-of-cores.md); [here are extracts](../../results/round-2/extracts-8b13dbf.json) of its reports.

| Scenario | Figure | Baseline | Quotas and direct reads | `8b13dbf` |
|---|---|---|---|---|
| `hostile-tenants` | Payslip p99 | **321** | 7.09 | 7.08 |
| | Totals p99 | **320** | 8.57 | 7.78 |
| | Operator's peak memory, MB | **1,232** | **621** | **603** |
| `hostile-peers` | Payslip p99 | **No report** | 7.60 | |
| `rush` | Payslip p99 | **37.4** | **10.7** | **11.3** |
| | Small-firm payslip p99 | **8.40** | **10.0** | **11.4** |
| | Statement p99 | 37.5 | 59.5 | **85.2** |
| | Totals p99 | 40.2 | **81.1** | **75.7** |
| `flood` | Payslip p99 | **8.60** | **9.42** | 7.29 |
| | Old value p99 | **7.65** | **6.0** | **2.11** |
| `flood-ledger` | Payslip p99 | | | **9.75** |
| | Flood p99 | | | **21.5** |
| `failures-at-peak` | Payslip p99, and max | | | 8.62, 10.8 |
| `payday-small` (real CPU pad) | Payslip p99 | | | 7.03 |
| `outage` | Payslip p99 | **49.6** | **101.9** | |
| | Recovery | **39** | **124** | |

The machine is virtual, and its host was busier during `failures-at-peak` and `flood-ledger`: the processors waited 87 and 119 s for it, against 7 to 26 s in the other runs.

**In `rush`, small firms, statements and totals wait longer than they did, and `outage` on one machine is slower for everybody.** At `8b13dbf`, on a machine that had other work too,
[`outage`](../../results/round-2/outage-8b13dbf.json) had a p99 of 83.8 and took 123 s to recover.

## On several machines

No front stood before the honest nodes, so votes and shares were not recorded or checked. Every plaintext was. Nodes were killed from outside.

| Run | Commit | Machines, cores | Payslip p99 | Max | Old value p99 | Recovery | Decryptions a second |
|---|---|---|---|---|---|---|---|
| [`flood`](../../results/many-machines/flood.json) | `8b13dbf` | 13, 104 | 7.04 | 7.05 | 0.29 | | 2,043 |
| [`outage`](../../results/many-machines/outage.json) | `8b13dbf` | 13, 104 | 28.9 | 29.3 | 28.9 | **31.1** | 2,347 |
| [`ten-million`](../../results/many-machines/ten-million.json) | About `e808b6f` | 5, 28 | **10.3** | 11.2 | | 9.4 | 124 |

`ten-million` ran on four operators and four key nodes, before direct reads, so its floor was 8. Its report has the wrong commit, machines and
cores, because the benchmark was not told them. Beside 11 million junk operations, a killed operator was ready again in about 4 s. An operator's memory peaked at
1,051 MB and the ledger's at 5 GB. Several savings of memory came later, so this run needs repeating.

## Simulated

[`payday-full` on six seeds](../../results/simulated/payday-full.json) keeps every limit, with a payslip p99 between 7.0 and 30.0. Three figures are within 2% of their limit, and two of the
seeds were used for tuning: see [the journal](../payslips-first.md). The whole payday has not been run.
