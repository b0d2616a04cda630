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
