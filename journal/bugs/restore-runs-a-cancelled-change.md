# restore-runs-a-cancelled-change: a change of members that had been called off was carried out after a restore
**State:** fixed

**Found by.** An independent test of changes of members.

**How it showed.** The rejected newcomer was seated at once.

**Cause.** The call-off was in lost blocks, and the lost time counted toward the delay.

**Fix.** A change and each approval are tied to `Restores.mark()`, so a restore voids them.

**Test.** `test_aRestoreVoidsTheChangeUnderWayAndEveryApproval`.
