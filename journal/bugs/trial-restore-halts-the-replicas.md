# trial-restore-halts-the-replicas: a certificate from a trial of a restore halted the live replicas
**State:** fixed

**Found by.** An independent test of the fix of [old-folder-starts-silently](old-folder-starts-silently.md).

**How it showed.** A backup was tried on spare replicas with the same secret, and a stranger carried a certificate over.

**Cause.** Any higher mark passed for a later restore.

**Fix.** That of [given-up-restore-halts-the-next](given-up-restore-halts-the-next.md). A replica that was down during the trial can still be halted, and then needs an empty folder.

**Test.** `a_restore_that_was_only_tried_stops_neither_its_source_nor_a_later_restore`.
