# running-copy: a replica did not start on a copy of its running folder
**State:** fixed

**Found by.** The project's own documents admitted it, and the independent reviews of b897c52 [listed it](../admitted-and-suspected.md).

**How it showed.** The documents say that a replica starts "on any disk". On a copy whose files were taken some seconds apart, it exited with "the block log has lost blocks".

**Cause.** The block log, the index and the engine's files had to be from one moment.

**Fix.** An index that is ahead of the log is rebuilt. Blocks that the engine's snapshot covers and the log lacks are fetched from another replica before the engine starts. The engine's files are kept,
so if no replica has those blocks, it waits and logs an error, and never replaces them. Entries after a gap are forgotten (see [lost-raft-files](lost-raft-files.md)). Each entry's file names the entry before it,
so that a copy cannot join entries of different leaders.

**Cost.** The format of `raft/` has changed. A replica from before this change says to delete the files in it.

**Test.** `damage::a_replica_starts_on_a_copy_whose_parts_are_from_different_times` and `log_files::tests::an_entry_is_not_taken_to_follow_one_that_its_leader_had_replaced`.
The first case is now `schedules.py running-copy`: it broke before the fix, and held for its ten copies after.

**Attack.** An independent review found two holes.

- A replica that had lost its block log told the others that its entries ended at its snapshot. If a second replica was wiped too, the third was elected and replaced blocks that those entries still held.
  It now says that only when no block log has what it lacks. `damage::the_entries_of_a_replica_that_has_lost_its_block_log_still_count_in_an_election` failed before.
- By reading the engine, it refuses to start on a copy whose `raft/state` is newer than an entry that a later leader replaced. Such an entry is now forgotten, and the test of `log_files` covers it.

A second independent review broke the first of those repairs. A replica that waited for a block which no block log had still let the others pass over all its entries after the snapshot. If a second replica was wiped,
the third was elected, and replaced blocks that only those entries held, in silence. Now the others may pass over only its last proposal, since a block is proposed only after a committed one.
`damage::the_entries_of_a_replica_that_cannot_start_are_not_passed_over` found another block before. That repair has had the random rounds of [lost-raft-files](lost-raft-files.md).
A third review only read it, and found no fault: with one damaged disk, every committed entry is also in the log of a replica that reports all of its own.
The second repair was only read, and holds.

In that case all three now wait, and the one without its block log logs an error, though their entries together still hold every block. That breaks no promise. It takes two lost block logs, where L3 allows for one, and no block
is replaced. With one lost, another replica has every committed entry, so it is elected and writes the missing block.

The review also attacked the judge of `testing/powercut/damage.py`. It caught a lone node whose log was shortened in silence, and a wrong slot that was put into a reply. But it excused a replica that refused to start on a log
that was only shorter or gone, which is this bug, and it excused one crash after any damage. Both now fail a round. With that, 70 rounds on replicas and 50 on a lone node held, on a small index (`--tables 0`).
The third review found that change to be only stricter. The judge caught a planted refusal and a planted crash on a lost block log. It raised no false alarm in 40 more rounds on replicas, or in 15 that only cut or deleted
the block log, again on a small index.

**Commits.** cd32ae8, b5a5ec3, ffb5bbc.
