# one-node-of-a-trial-halts-the-ledger: a trial's certificate halted the live ledger after a restart
**State:** fixed

**Found by.** An independent test of the fixes of [old-folder-starts-silently](old-folder-starts-silently.md) and [trial-restore-halts-a-lone-ledger](trial-restore-halts-a-lone-ledger.md).

**How it showed.** A gateway had used the trial until a time when the live ledger was down.

**Cause.** A certificate counted by the time of its newest block.

**Fix.** It counts by the time of its restore. So no certificate of a restore that began beside the ledger halts that, even if the restore is later made the live one.

**Test.** `a_trial_that_outlasts_a_restart_of_its_source_does_not_stop_that`.
