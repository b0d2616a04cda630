# A benchmark for a national payday

2027-01-08. [The second national payday](rehearsing-payday.md#the-question-for-a-second-national-payday) collapsed, its load machines ran out of files, and no answer was checked.

## A collapse must end in a report

Without a file, the benchmark dropped the waits that had just ended, and read its own processor time as zero. [The client's sockets](late-readers.md) were the cause, but the benchmark should outlast the next such fault too.

| Option | Verdict |
|---|---|
| Late readers give up, or cold ones wait for a free file | Both lighten the load just when it matters, and neither bounds a client that leaks. Not built. |
| Cold readers share sockets | Then nothing tests a gateway's places. Not built. |
| **The load runs under a limit that is 1,024 lower, and the files of waits and samples stay open** | Chosen. Running out is an error in the report. A test does so on two load machines. |

Then one process played a whole shard of `national`, with its payments pressed into 14 s, against one operator, three gateways and a key node that stopped for good at 10 s. It is one run, on nine crowded cores.

| Reads that never ended | Most open files | Memory | Cores while they waited |
|---|---|---|---|
| 331,000, where a shard of `national` that collapses at its peak has about 280,000 | About 4,500 | 13.7 GB, or 38 KB for each | 1.4 to 2.7 |

It ended by itself, with every wait counted and no wrong answer. Saving took 85 s, mostly since one operator gave all the manifests, and checking 2.2 million operations took 11. On those cores the load ran up to 2 s late, and the report said so.

A synthetic history of `national`'s size has 25,000 firms, 16.9 million operations in blocks of the peak, and 3.75 million requests. **Its check took 73 s and 10.2 GB,** in a debug build on the same cores.
So the lead's 32 GB hold both, even if the allocator gives nothing back. No real history of that size has been checked.

## The layout

The busy cores of one machine, with its tunnel, in that second run. An old value's cost is the difference that its flood of 5,000 a second made. The flood of 20,000 is extrapolated from it, without hedging and without any later saving.

| Role | Payments alone | The busiest, at the peak | An old value, in ms | Machines | In the flood | MB/s out |
|---|---|---|---|---|---|---|
| Load | 1.0 | 3.3 | 0.97 | 8 x 8 | 3.4 | 6 |
| The ledger's leader | 1.3 | 3.6 | | 3 x 8 | 1.5 | 94 at the peak |
| Mirrors | 0.4 | 1.5 | 0.91, for all | 8 x 4 | 2.6 | 71 at the peak, and **103** at the busiest |
| | | | | **Now 12 x 4** | 1.8 | About 52 |
| Operators | 1.7 | 4.9 | | 20 x 8 | 4.9, while a backlog lasts | 44 |
| Key nodes | 1.2 | 3.1 | 0.15, for each | 13 x 8 | 4.2, or 5.3 while it lasts | 14, and 78 in |
| Gateways | 0.7 | 4.0 | 1.02, for all | 3 x 8 | **7.5** | **115 in the flood** |
| | | | | **Now 8 x 8** | 3.0 | 43 |

- **The first layout counted cores, and not bytes.** No machine ever sent over 137 MB/s. A block of the peak is 11 MB for each follower, and an old value costs its gateway 16 KB.
- **Followers chose mirrors at random,** and so one had eleven and another four. Giving each follower one mirror would even that out, but a lost mirror would then stop honest operators, of which none can be spared. So an endpoint can be marked `#first`, and the others stay behind it.
- Each shard's people know three of the eight gateways, so that a late read is never more than three calls.
- **Key nodes have the least slack,** and their machines cannot be larger. The table leaves out that operators now list fewer votes in large blocks.
- `payday-x5` has half the slots, a tenth of the flood and no statements, and gets machines of half the size. Neither layout has been run.

The same samples give each role's distance from its roofline, from its process's time. The rooflines are those of [reads](lists-and-paths.md) and [operators](operator-tasks.md).
The ledger's is rougher: a payment's 24,000 instructions at four cycles each, and the 64 us that its hashes took in the first release.
A roofline is an estimate of the least that the work could cost one Zen 5 core with AVX-512 IFMA: the arithmetic, hashes and system calls that it needs, at the core's measured rates.
All figures are microseconds of a process's time.

| Role | For one | Roofline | Measured | Times the roofline |
|---|---|---|---|---|
| An operator, beside its pad | Operation | 31 | 51 | 1.6 |
| All operators | Old value | 15 | 46 | 3 |
| One key node | Old value | 29 | 140 | 5 |
| The Rust reader | Old value | 130 | 620 | 5 |
| The ledger's leader | Payment | 90 | 600 | 7 |
| All gateways | Old value | 15 | 570 | 38 |

The operators' rows are from `make bench-operator`. The others are from the samples of `national` before its reads fell behind, and for the ledger at its peak.

## Why it was a bottleneck in the third run

[That run](rehearsing-payday.md#the-question-for-a-third-national-payday) blamed the 150,000 reads that each load machine held. **That guess was wrong:** several held as many, with queues of under 0.05 s. It was the retries.
From 220 s the gateways were full, and a refused reader comes back to each of its three at least every 45 s. The busiest load machine went from sending 10 MB a second to 29, and a task there waited up to 1.8 s to run.
Employers shared those threads, and a transaction takes many such waits from its nonce to its receipt. So inclusion took 10 s, where until 220 s it had taken 2.03 at p99 in the lead's shard.

| Change | By itself |
|---|---|
| **The flood has its own threads and sockets.** Its queue is timed like the others, so it can still be named a bottleneck. | Not timed in a collapse. The network is offered the same calls, from the same addresses. But a payslip no longer shares a connection with the flood, which real ones never did. |
| **A process's two followers share each download.** Gateways and load machines had read every block once for its events, and again for their receipts. | Worked out: a quarter of what mirrors send at the peak. |
| Readers hedge or retry less | Not built, for [the same reasons as before](late-readers.md#what-stays-a-persons-late-read-goes-to-three-gateways). |
| **Twelve load machines and gateways, and mirrors of eight cores** | Sized for twice the load in the flood, from four times the cost of that run's 5,000 a second. Key nodes and operators cannot have that slack on eight cores, nor the leader's link, which sent 92 MB a second. |

Fronts took at most 0.23 cores, and stand only before the six bad operators. No read reaches the ledger's replicas.

**The p99 of payslips is about the median of the cold readers,** since they are one in fifty. They ask only at finality, 6.8 to 7.1 s after the median payment, and so cannot hide a queue in those six seconds.
At 200 to 240 s the quickest took 1.5 s more, while other readers took 0.1. I blamed the operators' backlog, wrongly: small firms' net pays were long computed, and the delay ended when five slow key nodes recovered. Samples now have `cold_arrival_s`, the part that is spent at the ledger.

The flood reads what the scenario says. That includes values that are not computed yet, which are in `flood` but not in `old_value`. A chain's sum has a revocable grant, so its rare read goes by the ledger, and is an old value of 7 s.

## The fourth and fifth runs: large firms' batches are late

In the fourth, the benchmark's queues stayed under 0.01 s at p99. In the flood its machines were at most 0.38 busy, and the mirrors 0.32. Yet inclusion took 4.06 s, and payslips 11.6.

In the same blocks, one series of transactions 0.1 s apart fell over 5 s behind, while nearly all others took under 2. I blamed the sender: it broadcast a transaction only once the last was answered, and a large firm owes ten a second.
No round trip was measured. The benchmark now broadcasts each batch when it is due (`6cdccb46`). The shipped clerks do not, since one that is killed could leave batches behind a gap in its nonces.

**That cured nothing.** With it, the fifth run's inclusion took 13.2 s, and payslips 23.9. The late series got as little as one transaction into each block. So the limit is probably the ledger's share for one sender.
By reading, the suspects are its one transaction in each wave, and the rule that sets a sender aside once a run has taken over 20 ms. Neither is proved, and other hosts and other changes lie between the two runs.

One mirror lost all its followers during set-up, and the next one sent 104 MB a second at the peak, where most sent 58. A follower that has left its `#first` endpoint does not go back by itself. That is unchanged.
