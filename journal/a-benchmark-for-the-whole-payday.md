# A benchmark for the whole payday

2027-01-08

**The problem.** At `b170554` one machine played every worker. In `payday-quarter`, on 40 machines, the benchmark named itself a bottleneck:

| On the first load machine, with 8 cores | The quarter | So the whole payday would need |
|---|---|---|
| Wait in its own queue, p99: statements, the flood, payslips | 9.6, 17 and 0.9 s | the same, in every rush |
| Memory | 7.3 GB | about 29 GB |
| Set-up | 341 s | about 23 minutes |

The checker held the whole history, by my estimate 20 GB for a payday. `deploy/spread.py` could start only one ledger node, and left every kill, cut and reorganization to a person with a watch.
The report had no figure for any machine but the first. All the runs on many machines together have about 1,000 core-hours, and `payday-full` alone takes half of that, so it cannot be tried twice.

## Sharing the load

| Option | Verdict |
|---|---|
| A firm and its workers on one machine | The simplest. But a firm that is paying keeps 1.5 cores busy with its readers, the largest does so for eleven minutes, and a rush is seven or more at once. By chance they would meet on one machine. |
| **Firms by size, and readers by a hash** | Chosen. Every machine follows the ledger anyway, and knows the schedule from the seed. |
| Readers by `worker % machines` | Every fiftieth reader starts cold, and with 2, 5 or 10 machines all of a firm's would land on one. |

Splitting readers from their employer has one trap. A reader began to watch for its payment when that was due, which was safe while the same task then sent it. Another machine's transaction can be in a block first. So the indexer now keeps a payment for a reader who is yet to come.

An employer's chains, deposits and borrowers stay with its firm, since one account cannot send from two processes. Bonuses are proved on threads of lower priority; before, they shared a queue with the verifying of payslips.
Each machine had three followers of the ledger, and the flood's held 64 bytes for every readable handle of the whole payday. It is now part of the indexer, and holds 16 bytes for each handle of its own readers. Waits go to a file as they end.

A machine has one address. Several for each would need the shipped client to bind its sockets, and was left out.

## Checking in bounded memory

| Option | Verdict |
|---|---|
| Each load machine checks its own firms | Every one would download the ledger and 2.7 GB of manifests, and the checker would have to believe the load's account of what belongs together. |
| Smaller tables | Perhaps half, and no bound. |
| Split the history into files, and check each | Doubles a history of 7 to 9 GB, on a disk of 24. |
| **Find the connected components, and read the history once for each part** | Chosen. No new format, and the checks of the promises hardly changed. |

A first pass joins, in a union-find, all handles that one program touches, and each request with its handles. It keeps 8 bytes of each; a collision only puts two firms in one part.
Every doctored history in the checker's tests is now checked both whole and split, and the verdicts must be equal. That found one difference at once: a program that did not decode was left out of its batch in one part and not in the others.

A synthetic payday of 40.5 million operations, 6 million requests and 24 million plaintexts, in 5.0 GB, took **201 s and 8.6 GB** on four cores of a busy machine (one run).
The passes grow with the history, so time grows with its square: four paydays would take about half an hour. And a contract that joined all firms' handles, such as one shared token balance, would make one part of everything.

Votes and shares would be some 400 million and 300 million. Fronts can keep those of one handle and one request in 64, chosen by their bytes so that all fronts agree. Whether a share waited for its votes is then seen for one in 4,096.
Every answer, checkpoint and block is still checked, and so is every plaintext that reached a stranger.

## Machines that take no commands

The old script had nine steps, each run on every machine by hand. Now one process on each machine does its whole part. It serves its own files, read-only, and polls the others' for a dozen milestones, such as "set-up is final" and the time at which the clock starts.
The same files are its records, and two machines copy them every two seconds. So a lost machine takes two seconds of record with it.

- **The ledger's leader is looked up a second before a fault hits it.** Otherwise a machine whose clock is late could find itself the successor, and kill a second replica.
- A fault that no machine took for its own would go unnoticed, so the report counts them against the scenario.
- Using the ledger for the milestones would have needed no server. But the records need one anyway, and the ledger is what the faults attack.
- The ledger is saved after the run and not during it, as before, since that is what shows that nothing final was lost.
- The old script could lend an operator its own cores for set-up, before its compute workers started. That was not kept.

## What the first rehearsals showed

The test of a spread run uses addresses of the loopback. To see what real machines would, I gave each of 21 its own network namespace and a name, with three replicas, two mirrors,
a leader killed in the second of a reorganization, a cut, a wipe and an attack. That run was clean. These came out of preparing it, and of a run with 30,000 workers on a committee of one:

| Found | Cure |
|---|---|
| Off the loopback, a front refused every call between nodes in silence, unless `VEILPAY_TRUSTED_NETWORK=1` was set. | `spread run` says so at once. |
| If the leader changed just as a reorganization was due, no machine gave the order. | The others stand by until they see a block replaced. |
| Saving 840,000 handles took 27 s, and checking them 4. An operator gives all strangers 2% of a core for manifests, and packs keep no digests, so each costs a hash. A payday would have taken three minutes at best, with 16 calls at a time queueing towards a time-out of 3 s. | The witness fetches as the 13 key nodes and 3 gateways, each of which has an account of its own. |
| A front hashed and stamped every answer, and only then was the sample taken. | It samples first. |
| An independent review saw that the checker had come to ignore a checkpoint's block hash, so one that nobody could look up counted as recorded. | That is a violation, and has a test. |

## Sizing

Processor time in that run of 30,000, on a busy machine (one run):

| | Hiring one worker | One payment, with its payslip and statement | Disk for both |
|---|---|---|---|
| Load | 5.5 ms, nearly all for the proof | 5.5 ms for the bonus's proof, and 1.6 ms for reading with one share | 5.2 KB of records |
| Ledger | 0.3 ms | 0.7 ms, and 3.8 KB to each follower | 7.1 KB |
| Operator | 0.2 ms | 0.9 ms | 10.3 KB |
| Key node | 0.1 ms | 1.0 ms | |
| Gateway | 0.1 ms | 0.7 ms with one key node | |

96 slots compute at most 343 payments a second, so an operator needs under half a core, and a key node about one with the flood. Both get twice that or more, for their fronts and the network.
The load machines are sized by set-up: 1.7 million proofs take 24 cores six and a half minutes. The first layouts had 155, 183 and 504 cores, from the costs of `b170554`; these have 105, 129 and 330.

## The question for many machines

On one machine, 37 nodes and all their readers share 32 cores, and no byte crosses a wire. So a run there cannot say what `payday-quarter` on 39 machines is to answer:

**With the new read path and operator, does a rush that meets the flood and the loss of two key nodes hold its limits, on gateways of two cores?** At `b170554` the gateways' machines were full, and old values took 273 s.
The same run gives each role's share of its machine, the growth of memory and disk, and the times for set-up and the check. Those decide the layout of `payday-full`, which costs over four times as much.

## From the quarter to the whole

The quarter's samples, the code, and two cut-down runs showed what would not last four times as long, or with 25,000 firms. [The ledger](the-ledgers-memory.md) has an entry of its own.

| Found | Cure | Gain by itself |
|---|---|---|
| A key node's front kept each want until its outcome, and a cancelled want has none. Nobody saw it, since fronts' memory was not sampled. | It forgets those that are outside its sample, and its memory is in the report. | A 64th is left. Not measured. |
| The quarter's check took 92 and 138 s, and part of that grows with the square. Each of 12 parts decoded the whole history. | Frames are decoded on several threads, once for all the parts that run together. | A synthetic payday: 1,266 core-seconds before, 517 after, 11 GB for both. One run each; the machine's load differed too much to compare wall times. |
| Saving the ledger took 39 s of those 92, on one task. Each shard then walked all blocks again for gas, one at a time. | Both run side by side. | Not measured apart. |
| With tiny firms, the payslips' verifiers waited 2.4 s at p99, and those of the flood 0.03. Employers' totals and proofs were in the payslips' queue. | Totals go with the other reads. Proofs have a queue of their own, which is timed too. | Not measured. |
| One failed call in the last copy of a machine's records failed the run, and one failed write ended a process's samples. | Both go on. | |
| Two tables of millions doubled while readers waited for them. Being half a second late once makes the benchmark a bottleneck. | They are reserved in set-up. | Not measured. |
| `machine_busy` included stolen time. | `machine_stolen` is apart. | |
| Ten million operations take a wiped operator five to six minutes on this machine. A wipe at 5,400 s left a small machine half an hour for thirty million. | It is at 4,000 s, and bad operators have three cores. | |

A thirtieth of `payday-full`, on a committee of four with every kind of its faults, its attack and the wipe, was clean, and timed the return.

**Still open for `national`.** At its rate of firms, with a tenth of its payments, nothing was wrong or lost, but inclusion took 17 s at p99. The leader had half a core of a crowded machine, so this neither shows a bottleneck nor rules one out.
The registrar sent 25,000 quotas one by one, twice, which took 100 and 170 s there. I took that to be bearable, and was wrong: on 55 machines it sent 55 a second, and the run was given up in set-up. It now has 64 on their way at once (`Tx::pipelined`), and the first pass takes 6 s on this machine, which was less crowded by then.
By the quarter's costs, the flood needs about 20 of the 24 cores that three gateways can have.
