# A national payday across regions

10 January 2027.

## The questions

They were written before each run.

1. `national-far` has never run. What does distance cost at this rate before the peak, and do spares take the seats of liars and of the operator that dies at the peak?
   And on what do gateways spend 1.5 ms for each value, and a slow operator its one busy thread, where one machine's benchmarks show a fraction of that? One machine cannot offer 150,000 operations a second to 23 operators.
2. `national` now holds its payslips on `50d036e6`. Does the same code hold them across regions, through the seventh failure? The first run collapsed at the peak, and could not say.

## The first run

`1965c006`, which is the code of [the runs on tables](national-on-tables.md), on 63 shared virtual machines with 404 cores. **The pad was emulated by waiting.** The links had the scenario's delays, loss and caps, but packets of 60,000 bytes, so loss cost TCP far less than it would on the internet.
**It collapsed in the large flood as those runs had, and was stopped at 292 s.** Its history was not checked. [Its figures](../results/rehearsals/national-far-1965c006.json) leave out the waits that were still open, so from 120 s on they err low. [The samples](../results/national-samples/far-1965c006.jsonl.xz) are kept.

| Seconds, median / slowest 1%, due from | 0 | 30 | 60 | 90 | 120 | 180 | 240 | Limit |
|---|---|---|---|---|---|---|---|---|
| Payslip | 7.5 / 8.6 | 7.5 / 8.4 | 7.7 / 10.6 | 7.9 / 9.4 | 8.9 / 12.6 | 7.9 / 9.8 | 19 / 45 | 9.5 |
| Inclusion | 1.2 / 3.6 | 1.2 / 3.0 | 1.6 / 7.7 | 1.7 / 4.9 | 2.2 / 5.1 | 1.7 / 3.9 | 1.5 / 4.4 | 3 |
| Statement | 7.6 / 8.7 | 7.6 / 8.6 | 7.8 / 10.8 | 8.1 / 10.9 | 35 / 151 | 86 / 114 | 32 / 56 | 17 |
| Old value | | 0.6 / 1.9 | 0.6 / 2.6 | 0.7 / 2.9 | 1.4 / 24 | 2.6 / 59 | 22 / 52 | 2 |
| Funded | 22 / 33 | 36 / 52 | 48 / 60 | 59 / 71 | 69 / 104 | | | |

Half of the honest operators had cleared the peak by 246 s. The last three never did, and their hosts took 21, 25 and 35%. From 120 to 260 s, gateways waited for 12% of their time, operators for 28% and key nodes for 36%.

**In the first minute, distance cost a payslip about 1 s at p99.** It also showed four faults that one LAN hides. [The ledger across regions](the-ledger-across-regions.md) has the first three.

| What showed | Why |
|---|---|
| Inclusion was slow, and differed by mirror within one region | Every mirror had left its own region's replica at start-up, and none went back. |
| Mirrors later left the farthest replica as out of touch | A block took four round trips to reach it, and it checked its leader only once at a time. |
| Fundings fell 13 s further behind in each half minute, from the start | By reading: a gateway sent one transaction in each round trip, with up to 256 small ones waiting. |
| Gateways used a third more time than on a LAN | A reader called a second gateway after 300 ms, which here is less than a healthy read takes. |

**Spares.** Both liars lost their seats 5 s after the start, and their successors had all history within 80 s. So the death of an operator at 135 s left 15 honest ones, and the quick rule for a lost quorum did not apply.
The last spare took a withholder's seat at 270 s, by the slow rule. From 164 s on, key nodes marked the five absent seats and took the marks back every 5 to 20 s.

## The second run

`50d036e6`, on the same layout. **Payslips held their limit, and only old values missed theirs.** There was no violation, and the benchmark was no bottleneck.
It is [one run](../results/national-far.json), with [the faster nodes](national-with-faster-nodes.md) and the first four [cures for distance](the-ledger-across-regions.md), so it shows no change's gain by itself. Its hosts took 2 to 7% of each role's time, where the first run's took up to 19%.

- **The pad was emulated by waiting.**
- The links had packets of 60,000 bytes and BBR, so their 0.1% loss cost far less than on the internet. They were lifted during set-up. The ledger's leader was in the best region.
- Each shard of readers knew three of the six gateways, one in each region.
- All 4.3 million plaintexts were checked. So were one in 16 of the votes of three honest operators and the spares, and of the shares of two key nodes.

| Seconds, median / slowest 1% | The least, on a LAN | `national` | `national-far` | Limit |
|---|---|---|---|---|
| **Payslip** | 6.5 / 7.0 | 6.78 / 7.59 | 7.42 / 8.68 | 9.5 |
| Its inclusion | 0.5 / 1.0 | 0.71 / 1.33 | 1.05 / 2.00 | 3 |
| From finality to the worker | About 0 | 0.14 / 0.76 | 0.40 / 1.55 | |
| A cold payslip | | 6.95 / 7.97 | 8.45 / 10.37 | |
| Statement | 6.5 / 7.0 | 6.84 / 7.94 | 7.57 / 9.00 | 17 |
| Old value | About 0 | 0.09 / **1.99** | 0.52 / **2.96** | 2 |
| Funded | | 14.7 / 34.5 | 16.8 / 30.6 | |
| The whole job, whose last load is due at 341 | 348 | 349 | 351 | 401 |

So distance costs a payslip 0.6 s at the median, and 1.1 at p99.

| The slowest 1%, due from | 0 to 90 | 120 | 150 | 180 | 210 | 240 to 330 |
|---|---|---|---|---|---|---|
| Payslips | 8.1 to 8.6 | 9.0 | 8.6 | 8.9 | 8.5 | 7.8 to 8.3 |
| Old values | 0.8 to 1.1 | 1.4 | 1.1 | 5.0 | 2.9 | 1.4 |

| On the clock | Half of the machines | 90% | The last |
|---|---|---|---|
| Employers' last transactions are in blocks | 301 | 302 | 342 |
| Honest operators have cleared the peak | 220 | 221 | 221 |
| Readers have every answer | 348 | 348 | 349 |

Percent of each role's processor time, until 341 s / from 120 to 260 s. None waited for a disk.

| Role | Computing | Kernel | Taken by the host | Waiting |
|---|---|---|---|---|
| Ledger | 5 / 7 | 6 / 7 | 6 / 8 | 83 / 78 |
| Mirrors | 12 / 16 | 10 / 12 | 3 / 3 | 75 / 68 |
| Operators | 15 / 23 | 7 / 10 | 6 / 6 | 71 / 61 |
| Key nodes | 26 / 40 | 10 / 13 | 3 / 3 | 61 / 44 |
| Gateways | 22 / 34 | 22 / 32 | 2 / 3 | 53 / 32 |
| The benchmark | 11 / 17 | 8 / 12 | 7 / 9 | 75 / 63 |

**The slow old values waited for gateways, which were all full.** From 202 to 225 s the large flood ran while checkpoints caught up, so most reads carried votes. Every gateway's machine was 80 to 83% busy with 8% taken, and sent 73 to 91 MB a second. In every shard, 12 to 20% of the old values then took over 2 s. Unlike on the LAN, no one slow machine explains it: fewer bytes for a read by votes, or earlier checkpoints, must cure it.

**The seventh failure never cost the quorum.** Spares held both liars' seats by 13 s, so the operator that died at 135 s left 15 honest ones. The last spare took a withholder's seat at 280 s. A swap without a quorum has not been played at this rate.

[The samples](../results/national-samples/far-50d036e6.jsonl.xz) are kept.
