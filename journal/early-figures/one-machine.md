# On one machine

All 37 processes and every client on one virtual machine with 32 cores of an Intel Xeon, with six operators bad. Waits are in seconds, and a
payslip's floor is 8 at p99. **Emulated** means that the pad held its slots without burning CPU. Each column is a single run, and no run had a violation.
The two new seeds were [named beforehand](../baseline.md). Figures beyond their limit are bold. To repeat a run:

```
make programs && bin/veilpay-lab bench --scenario scenarios/overload.toml --seed 1104 --report out.json
```

| Scenario | Figure | Limit | Own seed | Seed 1104 | Seed 2027 |
|---|---|---|---|---|---|
| **`payday-small`**, real CPU pad | Report | | [e854e05](../../results/payday-small.json) | [e854e05](../../results/seeds/payday-small-1104.json) | [853db28](../../results/seeds/payday-small-2027.json) |
| | Payslip p99 | 10 | 8.01 | 8.00 | 8.03 |
| | Totals p99 | 20 | 8.04 | 9.99 | 8.04 |
| | Drain | 30 | 7.24 | 7.12 | 7.05 |
| | Pad beyond what is owed (%) | 5 | 0.02 | 0.02 | 0.01 |
| **`heavy-mix`**, real CPU pad | Report | | [e854e05](../../results/heavy-mix.json) | [e854e05](../../results/seeds/heavy-mix-1104.json) | [e854e05](../../results/seeds/heavy-mix-2027.json) |
| | Payslip p99 | 10 | 7.99 | 8.02 | 8.00 |
| | Totals p99 | 20 | 8.00 | 9.37 | 8.03 |
| | Drain | 30 | 7.65 | 7.09 | 7.37 |
| | Pad beyond what is owed (%) | 5 | 0.01 | 0.01 | 0.01 |
| **`payday-wide`**, emulated | Report | | [e854e05](../../results/payday-wide.json) | [853db28](../../results/seeds/payday-wide-1104.json) † | [853db28](../../results/seeds/payday-wide-2027.json) † |
| | Payslip p99 | 10 | 8.03 | 8.27 | 8.24 |
| | Totals p99 | 12 | 8.04 | 9.47 | 9.59 |
| | Drain | 20 | 7.43 | 7.39 | 7.16 |
| | Overhead (us an operation) | 400 | 121 | 151 | 157 |
| | An operator's memory (MB) | 1,000 | 334 | 391 | 391 |
| **`deep-chains`**, emulated | Report | | [e854e05](../../results/deep-chains.json) | [853db28](../../results/seeds/deep-chains-1104.json) † | [853db28](../../results/seeds/deep-chains-2027.json) † |
| | Payslip p99 | 10 | 7.99 | 8.19 | 8.18 |
| | Chain sum max | 15 | 8.02 | 8.29 | 8.20 |
| | Hot p99 | 15 | 7.05 | 11.4 | 11.3 |
| | Drain | 45 | 7.89 | 7.10 | 7.63 |
| **`overload`**, emulated | Report | | [853db28](../../results/overload.json) | [853db28](../../results/seeds/overload-1104.json) † | [853db28](../../results/seeds/overload-2027.json) † |
| | Small-firm payslip p99 | 10 | 8.04 | 8.13 | 8.07 |
| | Payslip p99 | 35, 54.9, 62.2 | 33.6 | 47.1 | 52.6 |
| | Totals max | 60 | 51.8 | **79.9** | **78.6** |
| | Inclusion p99 | 2 | 1.08 | 1.17 | 1.18 |
| | Drain | 45 | 17.5 | 30.2 | 31.2 |
| **`flood`**, emulated | Report | | [e854e05](../../results/flood.json) | [e854e05](../../results/seeds/flood-1104.json) | [853db28](../../results/seeds/flood-2027.json) |
| | Decryptions a second | at least 1,950 | 2,079 | 2,078 | 2,073 |
| | Flood p99 | 10 | 7.45 | 7.50 | 7.45 |
| | Payslip p99 | 10 | 8.40 | 8.51 | 8.40 |

† Made side by side with two or three other networks, to save time. That can only have made it slower.

`853db28` differs from `e854e05` in the order in which an operator takes one block's requests, and in nothing else that these scenarios use.
On the new seeds, `overload`'s payslip limit is 1.5 times the ideal (34.6 and 39.5) plus 3 s.

## Misses

- **`overload`, own seed:** the margin is thin. With two other networks beside it, payslip p99 was [35.5](../../results/seeds/overload-1-side-by-side.json) against 35. The table has the one run that it then had alone.
- **`overload`, new seeds:** the slowest totals took 80 and 79 s. These rushes are harder than the own seed's, and in simulation 26 seeds of 40 exceed 60 s.
- **`overload` at `e854e05`:** the slowest totals took [61.6 s](../../results/before-request-order/overload.json) on the own seed. That was a
  [flaw in the scheduler](../scheduling.md), which `853db28` repairs. Payslip p99 was 32.1 then, and 43.4 and 49.1 on the new seeds.
- **`payday-small`, seed 2027, at `e854e05`:** payslip p99 was [11.1 s and totals p99 36.1](../../results/before-request-order/payday-small-2027.json). A build ran on up to four cores meanwhile, at the
  lowest priority. The table has the repeat, with the fix and without the build. Which of the two mattered is not known.
- **`payday-small`, seed 3102,** had totals of 21.7 s in the [comparison with the baseline](../baseline.md).
- **`heavy-mix`,** in a first pass at `8d844aa`, had a payslip p99 of 13.9 s and totals of 33.1 while a build used all cores.
  The other five scenarios held in that pass.

The two scenarios with a real pad need 16 to 20 of the 32 cores on average and all of them at their peaks, so they do not bear other work on the machine.

## The highest rate

[`payday-wide-full`](../../results/payday-wide-full.json), emulated, offers the full **5,625 operations a second**, and holds a payslip p99 of **8.09 s**, with totals at 8.11 and a drain of 7.8.
Overhead is 122 us, an operator's memory 560 MB, and half of the machine is busy on average. The report counts 5,274 a second, since its clock also runs through the drain.

The highest rate that held is a quarter more, **7,030 a second**: 31,250 workers, a pace of 123 and 120 slots gave a [p99 of 8.39 s](../../results/payday-wide-125.json), totals at 9.83 and an
inclusion p99 of 1.66. At one and a half times the full rate the cores run out, and the p99 is 26 s. [The journal](../overhead.md) has those runs.
