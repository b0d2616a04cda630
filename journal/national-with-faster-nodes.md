# A national payday with faster nodes

10 January 2027. It follows [the runs on tables](national-on-tables.md), which missed their limits.

## The questions

They were written before each run.

1. Operators now have a lane for statements and half the serial work, gateways and key nodes check signatures eight at a time, and a funding is one check. Does `national` hold? If not, which queue rises first now?
   Each role has been measured alone on one machine, which cannot hold all of them at this rate.
2. Old values were slow while the flood went by votes. Since then a vote's path takes a third of the bytes, copies spread over all gateways and seek no votes at first, and a busy gateway stops reading calls that can wait. None of that has met a million readers. Do old values hold now, and do payslips still?
3. The second run failed, and every role took half as much processor time again. Was that its hosts, or the code? The same code with two small fixes of gateways runs on fresh machines, which are timed on one fixed piece of work first.

## The first run

`50d036e6`, on the same layout as before: 60 shared virtual machines with 380 cores. **The pad was emulated by waiting.** It is [one run](../results/rehearsals/national-50d036e6.json), on other hosts and with many changes at once, so it shows no change's gain by itself.
Its hosts took 6 to 9% of each role's time, where the last run's took 10 to 17%.

**Payslips and statements held their limits. Old values, small firms and gas did not.** There was no violation, and the benchmark was no bottleneck.
All 4.3 million plaintexts were checked. So were one in 16 of the votes of three honest operators, and of the shares of two key nodes.

| Seconds, median / slowest 1% | The least possible | `e6b84b8e` | `50d036e6` | Limit |
|---|---|---|---|---|
| **Payslip** | 6.5 / 7.0 | 7.2 / **24.5** | 6.78 / 7.59 | 8 |
| Its inclusion | 0.5 / 1.0 | 0.8 / 1.6 | 0.71 / 1.33 | 2 |
| From finality to the worker | About 0 | 0.5 / 17.8 | 0.14 / 0.76 | |
| In a small firm | 6.5 / 7.0 | 7.1 / **23.7** | 6.76 / **7.53** | 7.5 |
| Statement | 6.5 / 7.0 | 37 / **225** | 6.84 / 7.94 | 15 |
| Old value | About 0 | 0.7 / **231** | 0.09 / **1.99** | 1 |
| Funded | | 52 / 345 | 14.7 / 34.5 | |
| The whole job, whose last load is due at 341 | 348 | 535 | 349 | 401 |
| Gas for a payment | | **118,000** | **109,000** | 90,000 |

The least is `scenarios/ideal.py` on the same seed: one block, six for finality, and 960 slots that never idle. So payslips took 1.08 times their least.

| The slowest 1%, due from | 0 to 90 | 120 | 150 | 180 | 210 | 240 to 330 |
|---|---|---|---|---|---|---|
| Payslips | 7.2 to 7.3 | 7.6 | 7.3 | 8.1 | 7.6 | 7.1 to 7.2 |
| Statements | 7.2 to 7.4 | 8.2 | 7.5 | 8.5 | 8.0 | 7.1 to 7.3 |
| Totals | 7.2 to 7.4 | 34 | 8.2 | 8.4 | 7.6 | 7.0 to 7.2 |
| Old values | 0.2 to 0.3 | 0.6 | 0.6 | 4.3 | 2.6 | 0.2 to 0.3 |

## Where the time went

| On the clock | Half of the machines | 90% | The last |
|---|---|---|---|
| Employers' last transactions are in blocks | 300 | 302 | 342 |
| **Honest operators have cleared the peak** | **220** | **221** | **244** |
| They have computed everything | 342 | 342 | 342 |
| Gateways hold no read, and readers have every answer | 348 | 348 | 348 |

An operator has cleared the peak once its backlog stays under 100,000 operations. The last employer is a large firm that began late, and is on schedule.

Percent of each role's processor time, until 341 s / from 120 to 260 s:

| Role | Computing | Kernel | Disk | Taken by the host | Waiting | For what |
|---|---|---|---|---|---|---|
| Ledger | 5 / 7 | 5 / 7 | 0 | 7 / 9 | 83 / 78 | Transactions |
| Mirrors | 10 / 14 | 8 / 11 | 0 | 6 / 7 | 76 / 69 | Blocks and calls |
| Operators | 14 / 21 | 7 / 10 | 0 | 6 / 9 | 73 / 61 | The pad: all slots were busy from 120 to 220 s |
| Key nodes | 21 / 34 | 9 / 12 | 0 | 7 / 8 | 63 / 46 | Gateways' batches |
| Gateways | 16 / 24 | 16 / 23 | 0 | 8 / 11 | 60 / 42 | Reads, and finality |
| The benchmark | 8 / 14 | 6 / 9 | 0 | 9 / 11 | 77 / 66 | Answers |

## Why the last were last

**Operators no longer have a tail.** The slowest was 2.06 million operations behind and the median 1.99, which is what the slots allow. Before, the slowest was twice as far behind as the median. Checkpoints still stood from about 115 to 195 s.

**The slow old values were one slow machine.** They were due from 202 to 218 s: the large flood had begun, and most new values still had no checkpoint, so gateways sent votes with them, 88 MB a second each.
The benchmark gives each reader three of the six gateways. Of those who knew the first three, none in a hundred waited over a second. Of the others, 31 to 45% did.
The host of one of their gateways took 37% of it. Its readers' copies then filled the other two, which used 2.0 cores each where the first three used 1.4. At 220 s checkpoints had caught up, and the waits fell to 0.3 s.

## What stands in the way

| | The measurement | What to try |
|---|---|---|
| Old values, when a gateway is slow in a flood | The paragraph above | Fewer bytes for a value without a checkpoint; readers who know all gateways |
| Small firms, by 0.03 s | They took 8.1 s around the same moment, and 7.6 in the peak | The same |
| Gas | 27,000 of 109,000 is funding, and half of all firms have a handful of workers | [Pay on tables](pay-on-tables.md) lists what is left for small firms. |

[The samples](../results/national-samples/50d036e6.jsonl.xz) are kept.

## The second run, which failed

[`b4229b0e`](../results/rehearsals/national-b4229b0e.json), on the same layout and other hosts, with the pad emulated. **It missed six of its nine limits, the payslips' among them.** There was no violation, the benchmark was no bottleneck, and all was answered by 349 s.
The second question is not answered, since code and hosts changed together, and no profile was taken.

| Seconds, median / slowest 1% | `50d036e6` | `b4229b0e` | Limit |
|---|---|---|---|
| **Payslip** | 6.78 / 7.59 | 7.14 / **26.2** | 8 |
| Its inclusion | 0.71 / 1.33 | 0.87 / **11.0** | 2 |
| From finality to the worker | 0.14 / 0.76 | 0.32 / 5.2 | |
| Statement | 6.84 / 7.94 | 7.66 / **30.9** | 15 |
| Old value | 0.09 / **1.99** | 0.86 / **47.6** | 1 |

| The slowest 1%, due from | 0 to 90 | 120 | 150 | 180 | 210 | 240 | 270 to 330 |
|---|---|---|---|---|---|---|---|
| Payslips | 7.4 to 8.0 | 9.4 | 31 | 13 | 8.4 | 8.2 | 7.2 |
| Inclusion | 1.2 to 1.9 | 2.3 | 20 | 6.5 | 1.3 | 1.2 | 1.0 to 1.1 |
| Old values | 0.4 | 18 | 11 | 66 | 54 | 18 | 0.6 |

Half of the honest operators had cleared the peak by 220 s, 90% by 244, and the last by 245. Percent of each role's time from 120 to 260 s:

| Role | Computing | Kernel | Taken by the host | Waiting, and in the first run |
|---|---|---|---|---|
| Ledger | 13 | 8 | 8 | 71, 78 |
| Operators | 28 | 10 | 10 | 52, 61 |
| Key nodes | 49 | 13 | 12 | 26, 46 |
| Gateways | 39 | 27 | 7 | 27, 42 |

**Slower hosts are the likely cause.** Most roles took 35 to 55% more processor time, also in the calm, where the changed code hardly runs. Each role's author compared the samples, and none could exclude a smaller cost of their own change.

| What missed | What the samples show |
|---|---|
| Payslips | They waited in the ledger's pool from 156 to 178 s. Blocks came every second, with no election. The leader took 1.8 times the first run's time in set-up and in the quiet end, and 2.2 in the calm, while the other replicas took the same as before. Its intake rose from 3 to 21 MB a second, probably as senders resent what waited. A guess: the peak's late fundings landed together, and run one after another, since all credit the same payees. |
| Old values | Key nodes took 1.45 times as long for an ask, and were 88% busy in the flood. Gateways were full too, and served about 21,000 reads a second of 25,000. Nothing collapsed: the median stayed near 2 s, and the backlog was gone 6 s after the flood. The tail is of reads that gateways passed over for newer ones. |
| Checkpoints, 95 blocks behind | One operator's host took 56 to 63% of it. So the flood went by votes for longer. |

**On such hosts, 100 cores leave no slack in the flood, and the ledger's leader has none in the peak.** So the ledger keeps its parallel execution, although the first run left it 83% idle.
To try next: fundings in the ledger's own benchmark, senders that ask for a transaction before they resend it, a leader that hands over when its blocks overrun, and six cores for a key node.

[The samples](../results/national-samples/b4229b0e.jsonl.xz) are kept.

## The third run

[`eab07ded`](../results/national.json), on the same layout and fresh machines, with the pad emulated. **Payslips and statements held. Old values, small firms and gas did not.** There was no violation, and the benchmark was no bottleneck.
So payslips held in two runs of three. It differs from the second by two fixes: a gateway seeks a path though it has votes, and gives stopped connections their turns.

| Seconds, median / slowest 1% | The least possible | `eab07ded` | Limit |
|---|---|---|---|
| **Payslip** | 6.5 / 7.0 | 6.84 / 7.71 | 8 |
| Its inclusion | 0.5 / 1.0 | 0.77 / 1.55 | 2 |
| In a small firm | 6.5 / 7.0 | 6.82 / **7.67** | 7.5 |
| Statement | 6.5 / 7.0 | 6.93 / 8.00 | 15 |
| Old value | About 0 | 0.12 / **1.22** | 1 |
| The whole job | 348 | 350 | 401 |

| On the clock | Half of the machines | 90% | The last |
|---|---|---|---|
| Employers' last transactions are in blocks | 300 | 301 | 341 |
| Honest operators have cleared the peak | 220 | 245 | 249 |
| Readers have every answer | 347 | 348 | 348 |

| Percent of the time from 120 to 260 s | Computing | Kernel | Disk | Taken by the host | Waiting |
|---|---|---|---|---|---|
| Ledger | 8 | 7 | 0 | 8 | 76 |
| Operators | 31 | 11 | 0 | 11 | 47 |
| Key nodes | 49 | 11 | 0 | 3 | 37 |
| Gateways | 29 | 24 | 0 | 6 | 40 |

The slowest old values, 1.7 s, were again those due when the large flood began, while checkpoints still lagged. Small firms' payslips were slowest in the peak, where inclusion took 1.7 s.

**The hosts differ by a factor of three.** All 60 were Zen 4, and compressing the same 20 MB took from 1.6 to 4.6 s. The first run's had AVX-VNNI, which some of the second's and third's lacked.
Operators and key nodes used about as much time as in the second run, and the limits held. So slower hosts in general do not explain that failure. What differed was its ledger's leader, and key nodes that lost 12% to their hosts where these lost 3%.
The ledger's code is the same in both, and did not stall here. Why that one leader did is still a guess, and one slow leader can do it again.

[The samples](../results/national-samples/eab07ded.jsonl.xz) are kept.
