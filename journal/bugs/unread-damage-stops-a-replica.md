# unread-damage-stops-a-replica: damage that nobody read kept a replica from starting much later
**State:** fixed

**Found by.** A run of payroll under faults, seed 98103.

**How it showed.** An old block of a running replica was damaged, and later its index. It then refused to start until it got an empty folder.

**Cause.** The log was read only once, at each start. And mending a block needs the index, to know which block was there.

**Fix.** Every node reads its log again and again. A replica that cannot replay its log renames it, and copies the chain as it does after losing that file. It deletes nothing, and keeps `raft/`, so it cannot help to begin a new chain.
Mending in place without the index was dropped on paper: a damaged header hides where the next record begins, and no peer has a block that was replaced.

**Cost.** Up to a hundredth of a disk's time, and room for a second log until a person deletes the first.

**Test.** `a_running_replica_finds_damage_that_nobody_reads_and_comes_back_from_it_without_an_index`.
