# The baseline

**`7eb4435` is the first commit that did the whole job.** On it, `veilpay demo` started the ledger, 20 operators, 13 key
nodes and 3 gateways, made the key, hired and paid four workers with the real pad, opened their payslips and the
totals, settled an advance and refused a stranger, in 77 s. The end-to-end payday tests passed on the same
code, the one with anvil as the ledger included.

## The first benchmark runs

Both are single runs of `7eb4435`, untuned, on one 32-core machine; the reports are in `results/baseline/`.
**The machine was shared with builds and other tests**, so the waits say more about the machine than about the code.
To compare a later version with this one, run both again side by side on a quiet machine.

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

## The seeds of the final runs

Chosen before any run or simulation used them: each scenario's own seed, **1104** and **2027** for
[`results/one-machine.md`](../results/one-machine.md), and **3101**, **3102** and **3103** for the comparison with the baseline.
