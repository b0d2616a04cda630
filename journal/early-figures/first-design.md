# Figures of the first design

Reports that these pages name without a link are in `results/` of `b170554`.

Each report names its commit and its machines, and [scenarios/README.md](../../scenarios/README.md) defines its fields. Waits are in
seconds. **Emulated** means that the pad held its slots without burning CPU. No report here has a violation.

**[The third round](round-3.md) has the figures of the present design**, in which nodes subscribe and push. [The second](round-2.md) brought quotas and direct reads. All else on this page is of the first,
where every request went through the ledger and the floor was 8.

- [What the fixes cost](cost-of-fixes.md): the third round's code against the code after its bugs were fixed
- [On one machine](one-machine.md): rushes, floods and deep chains, on three seeds each
- [Under every kind of fault](../faults.md): `storm.json`, and five more seeds in `seeds/`
- [Against the first version, and before the second round's defences](../baseline.md): `baseline/`, where `hostile-peers` was stopped before its check

## On many machines

Single runs of `payday-slice`. [The journal](../many-machines.md) tells what they showed. The machines were virtual, and their
processors differ by up to a factor of two. The keys after `harness` in these reports were added from outside the benchmark.

| Run | Machines, cores | Payslip p99 | Small firms | Totals p99 | Chain max | Inclusion p99 | Drain | CPU from outside, median |
|---|---|---|---|---|---|---|---|---|
| The target | | 10 | 10 | 20 | 20 | 2 | 60 | |
| [As written, real pad](../../results/payday-slice.json) | 209, 1,528 | **8.14** | 8.13 | 8.22 | 7.64 | 1.19 | 15.4 | 96% |
| [Emulated, 50 ms round trips, a new seed](../../results/many-machines/wait.json) | 41, 184 | 8.28 | 8.31 | 13.35 | 8.45 | 1.72 | 16.3 | 28% |
| [The same on seed 1 and earlier code](../../results/many-machines/wait-7ec6951.json) | 41, 184 | 9.76 | 9.16 | 9.83 | 7.72 | 1.65 | 15.6 | 25% |
| [Emulated, with power cuts, a partition and two machines replaced](../../results/many-machines/wait-with-faults.json) | 41, 184 | 73.6 | 58.2 | 73.4 | 34.1 | 5.15 | 15.6 | 46% |
| [The same on earlier code](../../results/many-machines/wait-with-faults-7ec6951.json) | 41, 184 | 31.5 | 23.5 | 57.9 | 30.0 | 6.17 | 16.3 | 28% |

The last two have seven operators out for 45 s, one more than the quorum can spare. In both, payslips that were due after
the last repair were back at 8.3 s.

One operator with [1, 2, 4](../../results/many-machines/workers-1-2-4.json) and
[12](../../results/many-machines/workers-12.json) eight-core workers put 98.9, 99.0, 98.7 and 97.9% of their cores into the real pad.

## Forty million operations

[One run](../../results/soak.json) of `veilpay-lab soak`: the ledger and one unpadded operator, on a 32-core machine that had other work too.
That work slowed some middle tenths, to 24,000 operations a second at worst.

| | First tenth | Last tenth | Peak memory | Restart after `kill -9` | Disk for an operation |
|---|---|---|---|---|---|
| Operations a second | 40,390 | 37,642 (93%) | | | |
| Operator, CPU for an operation | 120 us | 146 us | 0.9 GB | 1.5 s | 532 bytes |
| Ledger, CPU for an operation | 43 us | 57 us | 2.8 GB | 0.7 s | 227 bytes |

The ledger sent the operator 148 bytes for each operation.
