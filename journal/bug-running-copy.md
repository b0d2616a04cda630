# running-copy: a replica did not start on a copy of its running folder
**State:** fixed

**How it showed.** The documents say that a replica starts "on any disk". On a copy whose files were taken some seconds apart, it exited with "the block log has lost blocks".

**Cause.** The block log, the index and the engine's files had to be from one moment.

**Fix.** An index that is ahead of the log is rebuilt. Blocks that the engine's snapshot covers and the log lacks are fetched from another replica before the engine starts. The engine's files are kept,
so if no replica has those blocks, it waits and logs an error, and never replaces them. Entries after a gap are forgotten (see [lost-raft-files](bug-lost-raft-files.md)). Each entry's file names the entry before it,
so that a copy cannot join entries of different leaders.

**Cost.** The format of `raft/` has changed. A replica from before this change says to delete the files in it.

**Test.** `damage::a_replica_starts_on_a_copy_whose_parts_are_from_different_times` and `log_files::tests::an_entry_is_not_taken_to_follow_one_that_its_leader_had_replaced`.
The first case is now `schedules.py running-copy`: it broke before the fix, and held for its ten copies after.

**Attack.** An independent review found two holes.

- A replica that had lost its block log told the others that its entries ended at its snapshot. If a second replica was wiped too, the third was elected and replaced blocks that those entries still held.
  It now says that only when no block log has what it lacks. `damage::the_entries_of_a_replica_that_has_lost_its_block_log_still_count_in_an_election` failed before.
- By reading the engine, it refuses to start on a copy whose `raft/state` is newer than an entry that a later leader replaced. Such an entry is now forgotten, and the test of `log_files` covers it.

That repair has not been attacked.
