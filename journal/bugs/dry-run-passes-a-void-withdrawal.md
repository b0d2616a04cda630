# dry-run-passes-a-void-withdrawal: a pay sent its payments although a void withdrawal kept them from being paid

**State:** fixed

**Found by.** An independent test of the operator's tools.

**How it showed.** After a restore the dry run exited 0, the pay 4, and the repeated withdrawal 8.

**Cause.** Only the last step of a funding looked at the restore.

**Fix.** A view says that a withdrawal is void. A pay, its dry run, a release and the withdrawal ask that first, and exit 4.

**Cost.** Up to two more reads while a withdrawal waits.

**Test.** `apps/payroll-client/tests/firms/restores.rs`.
