# cancelled-proposal-is-approved: a cancelled proposal was called good

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** Both officers went on with it, and every send was refused.

**Cause.** Nothing asked whether it was cancelled.

**Fix.** Both are told so, and to use a new file.

**Cost.** None.

**Test.** `an_unfinished_withdrawal_is_shown_and_can_always_be_called_off`, in `apps/cli/tests/e2e/clerks/holds.rs`.
