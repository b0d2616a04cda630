# reversed-run-stays-due: a run without payments counted as due

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** After its only payment was reversed, withdrawals, the new year and new limits were refused.

**Cause.** Client and contract compared counts of runs.

**Fix.** Both count only runs with a payment that stands.

**Cost.** None.

**Test.** `an_unfinished_withdrawal_is_shown_and_can_always_be_called_off`, in `apps/cli/tests/e2e/clerks/holds.rs`.
