# status-misses-a-damaged-replica: `status` called a replica with a damaged log ready
**State:** fixed

**Found by.** An independent test of the ledger.

**How it showed.** Its own `/readyz` said otherwise.

**Cause.** It asked only for the chain's id and the head.

**Fix.** It also reads `ledger_log_damaged`.

**Test.** `a_replica_that_is_damaged_or_was_restored_alone_is_named_and_clients_leave_the_latter`.
