# sigterm-aborts-a-store-move: SIGTERM during a store's move ended in a panic

**State:** fixed

**Found by.** An independent test of disk faults.

**How it showed.** An operator whose move waited for the ledger died of SIGABRT at 23 of 25 stops.

**Cause.** The move's thread used the timers of a runtime that was shutting down.

**Fix.** It waits for a task of that runtime, and ends with an error when that is cancelled.

**Test.** `a_move_that_waits_for_the_ledger_ends_with_an_error_and_no_panic_when_the_runtime_does`.
