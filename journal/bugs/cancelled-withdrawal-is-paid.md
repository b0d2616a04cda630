# cancelled-withdrawal-is-paid: a deposit paid a cancelled withdrawal out

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** The approver cancelled an interrupted withdrawal, and `fund 100` later sent its $30,000.

**Cause.** Cancelling only voided steps, and any funding paid what waited.

**Fix.** The contract calls off the withdrawal of a cancelled approval. `fund`, `hire` and `terms` fund nothing while one waits. `treasury`, `show`, `pay` and `release` name it.

**Cost.** None.

**Test.** `an_unfinished_withdrawal_is_shown_and_can_always_be_called_off`, in `apps/cli/tests/e2e/clerks/holds.rs`.
