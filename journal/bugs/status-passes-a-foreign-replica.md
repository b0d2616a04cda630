# status-passes-a-foreign-replica: `status` called a node of another chain ready, and exited 0 or 6 at random
**State:** fixed

**Found by.** An independent test of the ledger.

**How it showed.** That depended on which endpoint it began at.

**Cause.** It compared no endpoint with another.

**Fix.** It compares their final blocks, names one that differs from most, and judges the network without it.

**Test.** `a_replica_that_is_damaged_or_was_restored_alone_is_named_and_clients_leave_the_latter`.
