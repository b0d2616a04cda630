# safe-blames-the-wrong-call: `waitForReceipt` said "reverted" of a Safe's call that had succeeded

**State:** fixed

**Found by.** An independent test of the clients.

**How it showed.** A Safe executed a transfer of $700 and a call that failed in one transaction. The transfer was said to have reverted, so a caller would send it again.

**Cause.** Any `ExecutionFailure` of the Safe counted, whichever call it named.

**Fix.** A call has not failed if an `ExecutionSuccess` names its hash, in either layout of that event.

**Cost.** None.

**Test.** "of the calls that a Safe executes at once, each has its own outcome" in `sdk/test/receipts.test.ts`.
