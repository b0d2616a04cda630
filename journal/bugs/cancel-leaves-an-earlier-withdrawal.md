# cancel-leaves-an-earlier-withdrawal: `cancel` called a withdrawal off that the old code kept waiting

**State:** fixed

**Found by.** An independent test of an upgrade.

**How it showed.** It exited 0, and the next pay sent the withdrawal.

**Cause.** The code of 0.2.0 does not note which approval made a withdrawal.

**Fix.** `cancel` refuses a file of the old program. For a proposal that this program sent under the old code, it exits 4 while a withdrawal waits, and names it.

**Cost.** That withdrawal takes a `withdraw 0`, which needs the new code.

**Test.** `cancelling_never_says_that_a_withdrawal_is_called_off_while_it_waits`, in `apps/payroll-client/tests/firms/upgrading.rs`.
