# The baseline

**`7eb4435` is the first commit that did the whole job.** On it, `veilpay demo` started the ledger, 20 operators, 13 key
nodes and 3 gateways, made the key, hired and paid four workers with the real pad, opened their payslips and the
totals, settled an advance and refused a stranger, in 77 s. The end-to-end payday tests passed on the same
code, the one with anvil as the ledger included.

## The first benchmark runs

Both are single runs of `7eb4435`, untuned, on one 32-core machine; the reports are in `results/baseline/`.
**The machine was shared with builds and other tests**, so the waits say more about the machine than about the code.
The fair comparison is in the next section.

| | `payday-small` (real CPU pad) | `payday-wide` (emulated: the pad waits) |
|---|---|---|
| Load average of the machine, before and after | 61, 81 | 259, 468 |
| Payslip p50, **p99** (s) | 69.7, **105.2** | 34.5, **49.1** |
| Small-firm payslip p99 (s) | 37.8 | 38.2 |
| Firm total p99 (s) | 111.7 | 57.5 |
| Inclusion p99 (s) | 1.07 | 11.6 |
| Drain (s) | 118.2 | 47.4 |
| Operations, and a second | 10,800, 46 | 240,300, 1,439 |
| Pad measured, and owed (s) | 111.9, 111.9 | 3,750, 2,490 |
| Overhead (us an operation) | 1,192 | 210 |
| Operator's peak memory (MB) | 143 | 693 |
| Violations | 0 | 0 |

`payday-small` needs 19 cores of pad to keep up, and its operators got 10. In `payday-wide` the whole network used only
8 cores, but slots were held half as long again as was owed, and the ledger's blocks came late.

## Side by side, on a quiet machine

`7eb4435` against `e854e05`, in turn, on a 32-core AMD EPYC that ran nothing else. Each cell is the baseline, then the later commit.
These are all the runs, and none had a violation. To repeat one, build each commit and run `veilpay-lab bench --scenario F --seed N --report R`.

| Scenario | Seed | Payslip p99 | Payslip max | Totals p99 | Drain | Overhead (us) | Memory (MB) |
|---|---|---|---|---|---|---|---|
| `payday-small` (real CPU pad) | 3101 | 8.00, 8.01 | 8.01, 8.01 | 8.03, 10.03 | 7.2, 7.2 | 384, 368 | 137, 76 |
| | 3102 | **10.99**, 9.88 | 12.58, 10.13 | 16.85, **21.74** | 7.8, 7.8 | 412, 351 | 133, 77 |
| | 3103 | 8.03, 8.03 | 8.03, 8.03 | 9.08, 8.15 | 7.1, 7.1 | 364, 324 | 134, 75 |
| `payday-wide` (emulated) | 3101 | 8.06, 8.05 | 8.13, 8.10 | 8.11, 8.09 | 7.4, 7.4 | 193, 148 | 643, 345 |
| | 3102 | 8.06, 8.04 | 8.12, 8.09 | 8.10, 8.10 | 7.3, 7.3 | 195, 146 | 658, 346 |
| | 3103 | 8.04, 8.04 | 8.09, 8.06 | 8.08, 8.06 | 7.4, 7.4 | 186, 132 | 633, 340 |

**The waits did not improve: given a quiet machine, the baseline was already at the floor.** What improved is cost. On `payday-wide` the
median overhead fell by 24% and memory by 46%, both well outside the baseline's range. Neither scenario is long enough for the largest gain,
which is that an operator no longer collapses beyond 800,000 handles ([overhead.md](overhead.md)).

On seed 3102 each commit missed one limit of `payday-small`, in bold, and the later one's totals were worse on two seeds of three. Both commits still
put totals back too far when they were requested early in a block ([scheduling.md](scheduling.md)); these runs were not repeated after that fix.

## The seeds of the final runs

Chosen before any run or simulation used them: each scenario's own seed, **1104** and **2027** for
[`results/one-machine.md`](../results/one-machine.md), and **3101**, **3102** and **3103** for the comparison with the baseline.
