# The baseline

2027-01-04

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
[`results/one-machine.md`](early-figures/one-machine.md), and **3101**, **3102** and **3103** for the comparison with the baseline.

## The second round's baseline

The tag `round-2-baseline`, which is `f99b099`, has the new scenarios and none of the defences against them. **These are single runs**,
each on its file's own seed, on a 32-core AMD EPYC with 125 GiB that ran nothing else. All are emulated: the pad waits.
`results/baseline/` has an extract of each report; that of `payday-wide` is `payday-wide-round-2.json`. To repeat one, check out the tag
and run `make bench SCENARIO=scenarios/rush.toml`. Waits are in seconds.

| | `hostile-tenants` | `rush` | `outage` | `flood` | `payday-wide` |
|---|---|---|---|---|---|
| Payslip p50 | 255.9 | 8.13 | 29.4 | 7.81 | 7.57 |
| **Payslip p99** | **321.2** | **37.4** | **49.6** | **8.60** | **8.05** |
| Payslip max | 322.1 | 37.8 | 54.4 | 8.73 | 8.10 |
| Small-firm payslip p99 | 228.3 | 8.40 | 48.9 | 8.57 | 8.05 |
| Statement p99 | 319.4 | 37.5 | 50.2 | | |
| Totals p99 | 319.7 | 40.2 | 51.2 | 8.62 | 8.08 |
| Flood p99 | | 22.4 | 50.9 | 7.65 | |
| Old value p99 | | 7.34 | 51.0 | 7.65 | |
| Inclusion p99 | 1.49 | 1.15 | 1.39 | 1.06 | 1.06 |
| Drain | over 300 | 7.2 | 17.6 | 8.0 | 7.4 |
| Recovery | | | 39.1 | | |
| Decryptions a second | 179 | 1,693 | 2,056 | 2,083 | 120 |
| Gas for a payment | 1,082,502 | 1,154,311 | 1,082,251 | 1,082,074 | 1,074,330 |
| Operator's peak memory (MB) | 1,232 | 363 | 460 | 268 | 326 |
| Violations | 0 | 0 | 0 | 0 | 0 |
| Errors | 1 | 0 | 0 | 0 | 0 |

**`hostile-tenants`** sent all three attacks in full, 1,944,400 operations in all. Every payslip opened in the end, but the honest work was not
all recorded on the ledger when the run ended. Its error is that operators paid 12,962 s of pad and owed 13,009 s. With the pad off, all that was left resolved in 49 s.

**`hostile-peers` made no report**, so it has no percentiles, no verdict and no count of what the attackers sent. Its log shows that
decryption all but stopped. Honest people held 669 plaintexts at 20 s, ten seconds after the greedy reader began, and 674 from 60 s on.
At 410 s, 6,489 requests were still waiting, though the operators had long had nothing left to compute. The benchmark then began to wind up the attacks,
which may take ten minutes, and was still at it when we stopped it, 875 s after it began. On average 31 of the 32 cores were busy, so this run cannot tell
how much of the harm came from the nodes' queues, and how much from their sharing one machine with each other and with the attackers.

Four scenarios could not be played on this commit, whose benchmark refuses them: `failures-at-peak` and `payday-full` for `ledger.nodes = 3`,
`flood-ledger` for `via`, and `succession` for `[[replace]]`. `payday-full` also needs many machines.

### The seeds of this round's final runs

This round's limits must hold on each scenario's own seed, and on **2701** and **5813**. They are named here before those runs.
Both have already been used to [simulate `rush`](payslips-first.md), so for the order of work they are not fresh.

## Against the first version and the first release

2027-01-08. `payday-wide`, emulated, with the two commits in turn on 32 AMD EPYC cores that **lack AVX-512 IFMA** and ran nothing else. These are all the runs, and none had a violation.

| Seeds 44101, 44102, 44103 | `7eb4435` | `76e0de56` |
|---|---|---|
| Payslip, p99 in seconds | 8.03, 8.04, 8.04 | 7.15, 7.05, 7.06 |
| The slowest payslip | 8.07, 8.07, 8.07 | 7.99, 7.17, 7.43 |
| Payslip after finality, p99 | 0.08, 0.09, 0.09 | **0.21, 0.12, 0.14** |
| Totals, p99 | 8.04, 8.07, 8.07 | 7.16, 7.05, 7.06 |
| Drain | 7.6, 7.3, 7.3 | **14.6, 15.3, 15.3** |
| Microseconds of overhead for an operation | 191, 186, 176 | 142, 120, 122 |
| An operator's MB | 632, 652, 636 | 257, 256, 251 |
| Busy cores of all key nodes | 1.5, 1.4, 1.2 | **2.3, 2.1, 2.0** |
| Busy cores of the fronts | 0.30, 0.29, 0.19 | **0.65, 0.55, 0.53** |
| Core-seconds for the whole run | 1,753, 1,669, 1,606 | 1,593, 1,493, 1,525 |

What got worse is bold. The later commit also funds each run, which takes one more finality to drain. Its key nodes count the votes for every granted amount, though this scenario reads only the net pay.
The host held up its first and third run, for 374 and 121 core-seconds.

The second pair's cores had AVX2, and no AVX-512 at all. `8fb40e36` has [lanes for them](lanes-without-ifma.md).

| Seeds 44201, 44202, 44203 | `b170554` | `8fb40e36` |
|---|---|---|
| Payslip, p99 in seconds | 7.08, 7.05, 7.08 | 7.04, 7.03, 7.05 |
| The slowest payslip | 7.13, 7.09, 7.12 | **7.16, 7.14, 7.13** |
| Cold payslips, p99 | 7.08, 7.04, 7.08 | **7.13, 7.12, 7.11** |
| Totals, p99 | 7.13, 7.09, 7.09 | 7.04, 7.03, 7.05 |
| Drain | 7.7, 8.0, 8.0 | **14.7, 16.0, 15.0** |
| Gas for a payment, in thousands | 425, 425, 425 | 337, 337, 337 |
| Microseconds of overhead for an operation | 176, 165, 161 | 89, 86, 91 |
| An operator's MB | 262, 267, 262 | **267, 267, 269** |
| Busy cores of all key nodes | 1.76, 1.61, 1.55 | **1.78, 1.70, 1.77** |
| Busy cores of the fronts | 0.48, 0.44, 0.44 | **0.48, 0.46, 0.49** |
| Core-seconds for the whole run | 1,782, 1,714, 1,675 | 1,163, 1,139, 1,189 |

Both are at the floor of 7 s, so the gain is a third of the processor time and a fifth of the gas. Key nodes gained nothing at this low rate.
