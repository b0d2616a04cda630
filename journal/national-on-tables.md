# A national payday on tables

10 January 2027. **It missed its limits in both runs.** No answer was wrong or missing.

## The questions

They were written before each run.

1. Does `national` hold on tables and the new read path, with 100 cores for gateways, key nodes and mirrors where they had 296? If not, which queue rises first?
   One machine cannot say: the run has 56,000 operations a second for each of 20 operators, and 20,000 reads a second for 13 key nodes. The last run kept 104 cores busy on average.
2. In the first run, gateways spent their time refusing. Do they keep serving once they stop reading instead, and readers come back less often? The storm needs a million waiting readers, which one machine cannot hold beside the network.

## The runs

Each had 60 shared virtual machines with 380 cores and AVX-512 IFMA, and took 121 core-hours. **The pad was emulated by waiting.** Their traffic went through tunnels that use their own cores, and their hosts took up to two thirds of a single machine.
All 4.3 million plaintexts of each were checked, but honest nodes' votes and shares were not recorded. The benchmark named itself a bottleneck in both, in its flood.
The hosts differed, and several changes lie between the runs, so they show no change's gain by itself. `perf` sampled six machines for about five seconds each in the first.

| Seconds, median / slowest 1% | The least possible | [`bca0601b`](../results/rehearsals/national-bca0601b.json) | [`e6b84b8e`](../results/rehearsals/national-e6b84b8e.json) | Limit |
|---|---|---|---|---|
| **Payslip** | 6.5 / 7.0 | 7.1 / **16.7** | 7.2 / **24.5** | 8 |
| Its inclusion | 0.5 / 1.0 | 0.8 / 1.6 | 0.8 / 1.6 | 2 |
| From finality to the worker | About 0 | 0.3 / 10.1 | 0.5 / 17.8 | |
| A cold payslip | | 7.6 / 11.8 | 7.9 / 11.2 | |
| Statement | 6.5 / 7.0 | 66 / **344** | 37 / **225** | 15 |
| Old value | About 0 | 1.0 / **306** | 0.7 / **231** | 1 |
| Funded | | 175 / 389 | 52 / 345 | |
| The whole job, whose last load is due at 341 | 348 | 554 | 535 | 401 |
| Gas; bytes to a follower, for a payment | | **118,000**; 707 | **118,000**; 707 | 90,000 |

The least is `scenarios/ideal.py` on the same seed: one block, six for finality, and 960 slots that never idle and do first what is asked for. It counts nothing for the network or for reads.
So payslips took 2.4 and 3.5 times their least, and the whole job 1.6 and 1.5 times. `4ace229e`, with 296 cores for reads, had payslips of 23.9 s, statements of 27 and old values of 0.2. **Its statements and old values were far better.** Its inclusion took 13 s, and that is cured.

## When

The slowest 1% of what was due in each half minute. The peak is from 120 to 150 s, two key nodes are dead from 125 to 185, and the flood is four times as large from 200 to 260.

| Due from | 0 to 90 | 120 | 150 | 180 | 210 | 240 | 270 | 300 |
|---|---|---|---|---|---|---|---|---|
| Payslips, first run | 7.3 to 7.7 | 11.9 | 9.4 | 7.9 | 9.3 | 19.0 | 20.0 | 28.0 |
| Payslips, second | 7.2 to 7.6 | 11.6 | 9.7 | 9.2 | 11.6 | 28.9 | 31.5 | 29.5 |
| Statements, second | 7.3 to 7.8 | 160 | 202 | 247 | 247 | 200 | 166 | 136 |
| Old values, second | 0.3 to 0.4 | 6.0 | 258 | 247 | 234 | 202 | 172 | |

Until the peak, everything is within a second of its least, and a run is funded in 15 s.

## Where the time went

When each phase had ended, on the clock. An operator has cleared the peak once its backlog stays under 100,000 operations. The other rows are from the reports' `time_spent`, and their tails are the last retried fundings and advances.

| Half of the machines / 90% / the last | First run | Second |
|---|---|---|
| Employers' last transactions are in blocks | 455 / 532 / 533 | 383 / 494 / 519 |
| **Honest operators have cleared the peak** | **225 / 326 / 332** | **231 / 291 / 368** |
| They have computed everything | 538 / 546 / 546 | 494 / 528 / 528 |
| Gateways hold no read | 461 / 544 / 544 | 390 / 538 / 538 |
| Readers have every answer | 469 / 546 / 547 | 402 / 546 / 556 |

Percent of each role's processor time in the second run, from `/proc/stat`, until 341 s / from 120 to 260 s. The kernel's time is mostly sending. The first run was within ten points of each.

| Role | Computing | Kernel | Disk | Taken by the host | Waiting | For what |
|---|---|---|---|---|---|---|
| Ledger | 6 / 8 | 5 / 7 | 0 | 15 / 19 | 74 / 66 | Transactions |
| Mirrors | 11 / 13 | 9 / 11 | 0 | 10 / 10 | 69 / 66 | Blocks and calls |
| Operators | 28 / 41 | 10 / 13 | 0 | 12 / 13 | 50 / 32 | The pad: sound ones had all slots busy in the peak |
| Key nodes | 40 / 52 | 11 / 11 | 0 | 10 / 9 | 39 / 28 | Gateways' batches |
| Gateways | 35 / 43 | 26 / 30 | 0 | 12 / 10 | 27 / 16 | The fourteenth vote, and then nothing: they were full |
| The benchmark | 16 / 18 | 10 / 13 | 0 | 17 / 23 | 57 / 46 | Answers |

## Why the last were last

**The first queue to rise is the operators' backlog, and the tail is slower machines.** The peak offers 150,000 operations a second, and the slots allow about 90,000, so even a sound operator falls two million behind. It has cleared that by 225 s.
The last three of each run were on the hosts that took most: 26, 36 and 44% in the first, and 21, 30 and 33% in the second. The worst kept about 60% of its slots busy with cores to spare, probably because one thread hands out all jobs.
With six operators bad, every vote needs all 14 others. Payslips go first, and need about that 60%, so statements got nothing there. No checkpoint was recorded for up to 215 blocks, so the flood's newer values went by votes, and joined the statements' line.

**Then the gateways.** In the first run 1.4 million readers waited, and each called three gateways every 30 to 45 s. One gateway refused 5.6 million calls and served 434,000. For two minutes all together opened about 1,700 values a second, judged by the lead's twelfth of the readers, even after the operators had caught up.
In the second, gateways stop reading, their gate has more turns, and a late reader calls one gateway at a time. They went on opening about 13,000 a second, and the lead's readers had their answers 140 s sooner.

**But payslips after the flood became slower.** The benchmark's warm readers share connections, so a payslip probably waits in a socket that the gateway has stopped reading. Cold readers have their own, and did not become slower. That is a guess from those two rows, and an open bug.

## What stands in the way

| | The measurement | What to try |
|---|---|---|
| The slowest of 14 operators | The tail above | A lane for statements, which need few slots; less work on the coordinator's thread; spares for slow seats |
| Gateways in the large flood | 83% busy or taken, over a third of it in the kernel, at about 2,200 values a second each | A listener of its own for payslips; fewer bytes and calls for each read; asking again for paths less often while checkpoints stand |
| Key nodes | Over half busy in the flood, about 40% of it recovering signatures | Check a batch of votes once for all gateways |
| Gas | 33,000 of 118,000 is funding | [Pay on tables](pay-on-tables.md) lists what is left for small firms. |

The samples of [the first run](../results/national-samples/bca0601b.jsonl.xz) and of [the second](../results/national-samples/e6b84b8e.jsonl.xz) are kept.
