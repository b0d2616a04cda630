# up-waits-on-old-damage: one bad byte in an old block kept `up` waiting
**State:** fixed

**Found by.** An independent test of the ledger.

**How it showed.** It printed nothing for 100 s.

**Cause.** It waited for `/readyz`, which is 503 for any damage.

**Fix.** `/readyz?alone`, which it asks, leaves old blocks out.

**Test.** `a_replica_that_is_damaged_or_was_restored_alone_is_named_and_clients_leave_the_latter`.
