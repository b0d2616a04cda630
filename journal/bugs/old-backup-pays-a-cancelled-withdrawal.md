# old-backup-pays-a-cancelled-withdrawal: after a restore of 0.2.0's code, a pay sent a withdrawal that had been called off

**State:** fixed

**Found by.** An independent test of the operator's tools.

**How it showed.** The block that called it off was lost. The next `pay` warned, exited 0, and paid it out.

**Cause.** Only the new code of firms sees a restore.

**Fix.** Under the old code the client reads the ledger's mark itself. No pay or release then pays a withdrawal, and only a release pays a run that began before the restore. `withdraw 0` now works under that code, as a withdrawal of nothing.

**Cost.** That code does not say when a withdrawal was asked for. So on a restored ledger, until the release, only its own `payroll withdraw` pays one out, and the page cannot. The old program still pays it.

**Test.** `apps/payroll-client/tests/firms/restores.rs`.
