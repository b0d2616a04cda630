# A ledger that survives its leader

2027-01-04

**The problem.** The ledger was the one machine whose death stopped payday. Its mirrors kept copies but could not take over, and the protocol between them
was our own. In `failures-at-peak` the payslip p99 was 30 s.

## Two engines

Both ran as three replicas on one 32-core machine, with one block of 0.8 MB a second, which is about payday's. **The machine was overloaded with other work,**
at the load averages shown, so these are single runs that show only the size of things. A gap is the time between two blocks, so 1 s is no pause at all.

| | etcd 3.4.23 | `openraft` 0.10.2 |
|---|---|---|
| What ran | A Python producer beside each member, elected by a lease, with random bytes for blocks. The prototype is in commit `21a4a0a`. | The real ledger, executing 550 million gas a block |
| Load average | 670 to 780 | 170 to 420 |
| Heartbeat, and election time-out | 100 ms; 500 to 1,000 ms, and a 1 s lease | 100 ms; a 600 ms lease, and then 300 to 600 ms |
| Gap when the leader is killed, wiped or loses power | 2.5 to 3.4 s, in 4 kills | 1.3 to 2.2 s, in 9 |
| Gap when it is frozen | 3.1 to 3.4 s, in 4 | 1.5 to 1.9 s, in 3 |
| Time to commit a block | 203 ms, and 114 ms at a load of 415, through its JSON gateway | 58 ms from the tick, with hashing and compression, at a load of 418 |
| Processor and memory | 0.1 cores and 100 to 120 MB for each member, on top of a ledger | Not separable: 0.6 cores and 300 MB for each whole replica |
| The engine's disk | 330 MB after three minutes, with compaction | 18 MB |
| A wiped member | Refuses to start, until someone removes and adds it | Rejoins by itself |

**`openraft` was chosen.** The loads differ too much for the times to decide it, and the design does. With etcd there are two elections in a row, etcd's and then the
producer's, because a new etcd leader renews the dead producer's lease. It is a server to install, and its members cannot be taught about rewound disks. The price of `openraft`
is that storage and transport are ours to get right. `commonware-consensus` was not tried: it tolerates a lying replica, but needs four to survive one fault.

## Decisions

**Entries hold results, and not only transactions.** Followers execute nothing, and the leader may stop a transaction by its own clock.

**A block is shown only once it is committed.** A lone node shows a block before it is synced. Doing so here would save the 58 ms, and would turn each failover into a reorganization.

**The block log is the snapshot.** The engine's snapshot is a log position and a block's sequence number. A replica that gets one first copies the blocks that it lacks.

**Every start is treated as a loss of memory.** Raft's proof needs a voter to remember, and a rewound disk looks like any other.

| Option | Why not |
|---|---|
| Let the leader resend the log, and nothing more | A wiped replica and one that lags are a majority, and can elect a leader without the final blocks. |
| A new identity for each empty disk, and a change of membership | It does not see a rewound disk. |
| Five replicas, or a fourth that only votes | The issue asks for three. |
| **Ask all the others, and act as if holding the highest vote and the longest log** | Chosen. It is the recovery of Viewstamped Replication, and it also works when all three restart at once. |

With the rule on votes taken out, the test that freezes the only holder of a final block lost that block in three runs of three.

The rule costs one case that the mirrors could handle. With one replica down, a second that restarts must wait for it, or for an empty one in its seat. Suppose that the third was cut off for a while.
Then the other two may have finalized blocks, and the restarted one may have forgotten them, and nothing that the two running replicas know can rule that out.

**The leader copies each transaction to the other pools.** Otherwise all that it had accepted since its last block would wait for their senders to notice.

**A large test reorganization starts from a later block.** A fork of the newest six cannot be built while the clock runs, because the next block makes the oldest of them final.
So the fork begins nearer to the head, and the switch comes when it is six deep.

## Power cuts

Each replica had an ext4 file system of its own on a loop device. A cut shut it down without flushing (`EXT4_IOC_SHUTDOWN`), killed the process and mounted it again.
In five minutes under the load above there were 18 faults: three each of a killed, frozen and wiped leader, and of a power cut to the leader, to two replicas and to all three.
An observer polled every replica every 20 ms. None of the 276 blocks that any had shown was lost or changed, no replica's `finalized` fell, and all three ended with 7,296 transactions run once each.
After a cut to two or three, blocks resumed in 2.8 to 7.1 s. **This was one machine. Power has not yet been cut to replicas on separate machines.**

## What went wrong

- The fault tests' own observer assumed one ledger node. It moved to a replica that was a block behind, and reported that finality had fallen and that a share had left early.
  It now watches each replica separately, and stamps a share with the highest height that any of them calls final.
- The table's time-outs were too short for a starved machine. At a load average of 670, `failures-at-peak` broke no promise, but went through 15 terms, and its payslip p99 was 79 s.
  The leader threw its block away whenever its followers were 600 ms late, and waiting senders asked it again every 20 ms. It now keeps the block, senders back off, and the lease is 1 s,
  with 500 to 1,000 ms after it, which adds about 0.7 s to each gap in the table. While a round trip takes longer than the lease, no block is committed.
  At a load average of 800 to 900, with the backing off not yet in place, the replicas sealed almost nothing for minutes, and the run was stopped.
  With it, at about 300, the payslip p99 was 21 s and inclusion 14 s, with no violation. The target of 11 s has yet to be measured on a quiet machine.
- Catching up is slower than expected, because it waits for the index. On the overloaded machine a wiped replica took 19 s for 130 full blocks, and 50 s for 200.
  At that pace, one that is wiped late in a payday needs many minutes, during which the ledger cannot spare another.

## Not built

Clients do not move back to a replica that has returned. A lone node's chain cannot be given replicas later. `deploy/spread.py` still starts one ledger node.
