# relayed-copies-untested: no test counted what copies of one call cost

**State:** fixed

**Found by.** An independent review of the tests that the fixes changed.

**Cause.** The fix of [relayer-pays-for-copies](relayer-pays-for-copies.md) deleted the mechanism that a test had held, and that test with it.

**Fix and test.** `copies_of_a_call_that_arrive_together…` in `e2e/clerks/gasless.rs` posts 60 copies to a real relayer. It wants one transaction, and the worker's next call relayed.
