# restore-hides-a-lost-segment: `restore` passed a copy that lacked its last log file
**State:** fixed

**Found by.** An independent test of the ledger.

**How it showed.** It said "Copied and checked every block through 6", of 57.

**Cause.** It read only the log, and nothing that says how long the log was.

**Fix.** It holds the log against `blocks.end`, a backup's new `blocks.final`, and a replica's `raft/state`, and refuses if it falls short of any.

**Test.** `a_restore_takes_a_copy_that_is_read_only_and_refuses_one_that_has_lost_its_end`.
