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

The same samples give [each role's distance from its roofline](../docs/capacity.md#distance-from-the-roofline), from its process's time. The rooflines are those of [reads](lists-and-paths.md) and [operators](operator-tasks.md).
The ledger's is rougher: a payment's 24,000 instructions at four cycles each, and the 64 us that its hashes took in the first release.
