# The ledger: durable, on time, and no slower with age

2027-01-04. **Its mirrors are superseded by [replicating-the-ledger](replicating-the-ledger.md).**

**The problem.** The ledger must take 208 payments a second (700 in bursts) for two hours, keep every final block through crashes and a lost
disk, and add nothing that matters to a payslip's 8 s.

**The measurements** come from `examples/history.rs`, whose stand-in payment writes 33 fresh slots, emits 66 logs, carries 1,200 bytes of input and
costs 0.87 million gas (a real one costs 0.88). They are single runs on a 32-core machine that was overloaded with other work, at the load averages shown,
so compare only runs that were made side by side.

| Run | Load | Result |
|---|---|---|
| 700 payments/s for 15 s, 36 followers | 41 | 28 ms from tick to announcement (mean); 0.7 cores; 850 MB resident; 2.4 KB to each follower for a payment |
| Flat out for 70 s: 134,000 payments, 4.4 million slots, first version | 49 | 2,390 payments/s at first (the gas limit), about 1,650 at the end; 1.4 GB resident; 4.5 KB of log and 2.4 KB of index for a payment; ready 3.2 s after `kill -9` |
| Flat out: 150,000 payments, 5 million slots, with the slot filter | 139 | 79 s; 2,243 payments/s in the first tenth and 1,856 in the last (83%), with a low of 1,481; 1.3 GB resident; 1.05 GB of disk; ready 3.8 s after `kill -9` |

The mirrors that are described below have since been [replaced by Raft](replicating-the-ledger.md).

## Decisions

**State in an LSM tree, not in memory with snapshots.** A map of 50 million slots would be faster, but needs gigabytes, and a snapshot that grows with
history. The tree needs neither, and a restart reads only its journal and the last 14 blocks. The map was not built. The price is that reads get slower, as the
second run shows. A profile put about 40% of the producer's time in the tree's memtable, searching for slots that had never been written.

| Side by side | Load | Payments done | Restart |
|---|---|---|---|
| 64 MiB memtable against 8 MiB with unpartitioned filters, 210 s | 90 | 167,000 against 179,000 | 4.1 s against 2.5 s |
| Without against with one Bloom filter over all slots, 14 s of 250 ms blocks | 115 | 27,000 against 35,000 | 1.6 s against 2.0 s |
| The same, with 1 s blocks and up to 150,000 payments | 139 | 141,000 in 100 s against 150,000 in 79 s | 1.9 s against 3.8 s |

The smaller memtable was expected to remove most of that cost, and gave 7%. Both changes were kept. The filter is refilled in the background after a restart.

**Layers instead of undo records.** Each recent block keeps the values that it wrote, and only final blocks enter the tree. A reorganization
then touches no stored state, and `eth_call` needs no lock. A read that misses looks through 15 maps, which was a fifth of the producer's time in that profile.

**The sync is one block behind the announcement.** Syncing block n+6 before saying that n is final would put compression, an fsync and a mirror's round trip
into every payslip's wait. `finality.rs` says why it is enough that n+5 is durable. The cost is that each restart seals one block.

**Mirrors and producer both pull.** Pushing blocks or acknowledgements would need a shared secret. An answer from a configured URL needs none.

**A starting producer waits for all mirrors.** A block is final on two disks of three, and the producer's own may be old without its knowing, so only both
mirrors together are sure to have it. A producer therefore cannot restart while a mirror is down. That costs time and never a block.

## What went wrong

- Rereading the first version found two ways for `finalized` to move back. A mirror that was writing a reorganization reported the fork's ancestor as its
  newest block, and a wiped producer would have restored only that far. And a restarted mirror could open before its restored producer had sealed its first block.
  Both windows are milliseconds wide, and no test reproduces them.
- Moving to the shared HTTP server hid each body's length, so every request was charged the 32 MiB maximum against the budget. The test of oversized
  bodies failed; bytes are now charged as they arrive.
- Two bugs were planted to see that the crash tests can fail. Counting a block as written 50 ms early gave "finalized went from 4 to 1", and restoring
  from one mirror only was caught when the producer answered too soon.

## Not shown here

A whole payday of real payroll, and real power cuts, came later: see [many-machines.md](many-machines.md).

The largest run had 180,000 payments, of a payday's 1.5 million. By proportion the whole would take about 11 GB of disk. The stand-in never reads a slot that
it wrote, and real payroll does, which the filter cannot help.

The tests kill processes, tear the log's last record and make its writes fail. None cuts real power. A full disk was tried once, by hand, on a small tmpfs under
load: the head stopped at 49 and `finalized` at 38, both moved on by themselves once there was room, and the node then survived `kill -9`.
