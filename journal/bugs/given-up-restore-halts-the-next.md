# given-up-restore-halts-the-next: a certificate of an abandoned restore halted the next
**State:** fixed

**Found by.** An independent test of the fix of [old-folder-starts-silently](old-folder-starts-silently.md).

**How it showed.** A restore of a restore was given up, and its certificate halted a third restore.

**Cause.** A second restore's mark lies up to 143 minutes in the future, and any higher mark passed for a later restore. A restore that was tried beside a running ledger would have halted that too.

**Fix.** A certificate with a higher mark counts only if its block was sealed after this chain's own restore, and between this folder's last block and its start.

**Test.** `a_restore_that_was_only_tried_stops_neither_its_source_nor_a_later_restore`.
