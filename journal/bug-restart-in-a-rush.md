# restart-in-a-rush: an operator that restarts in a long rush takes over a minute to vote
**State:** open

**How it showed.** In `payday-quarter`, checkpoints were 350 blocks behind, and four restarted operators took 65 to 75 s. The documents say that an operator votes again within seconds, and O7 that the time is bounded. That run was not repeated.

**Cause.** An operator starts after the last block whose covered work is all recorded, and reads everything from there before it votes. So the time grows with the lag of checkpoints.

**Fix.** None was written. Starting near the head is safe, but skipped blocks are computed in the ledger's order, a page at a time, and without their marks and requests. The payslips and statements of the last minutes would then wait at that operator for longer than the restart takes now. A cure has to read unrecorded blocks behind the head with their priorities.

**Cost.** None.

**Test.** `what_it_reads_before_it_votes_does_not_grow_with_the_lag_of_checkpoints` is expected to fail. It shows the cause, in blocks, and not the seconds.

**Attack.** Not yet attacked.
