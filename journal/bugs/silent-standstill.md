# silent-standstill: replicas that needed a person logged no error
**State:** fixed

**Found by.** An independent review.

**How it showed.** A review started one replica without the others, and read its log for 20 s. It held only warnings of failed calls. By reading, it was the same with one replica down and another restarted,
and running replicas logged nothing when their links were too slow to keep a leader. In each case blocks stop until someone acts.

**Cause.** Only `/readyz` and the header `ledger-stale` told of it.

**Fix.** A replica that has had no leader and no new block for 10 s logs an error that says what to check, and repeats it every 10 s. One that is copying blocks stays quiet.
The waits themselves are by design, and [ledger.md](../../docs/ledger.md#replicas) gives their reasons.

**Cost.** Replicas that are first started more than 10 s apart log that error too.

**Test.** `elections::a_replica_that_cannot_go_on_without_the_others_logs_an_error_that_says_what_to_do`, which is the first case. Without the fix the same steps were run by hand, and gave no error.

**Attack.** An independent review ran the test, and read the rest. It found no hole: the check runs from the start and apart from the engine, and its clock is reset only when the replica is level with a leader.
The first error can take up to 20 s, since the check runs every 10 s. Only a replica that starts alone has a test.

**Commits.** fbcb24e.
