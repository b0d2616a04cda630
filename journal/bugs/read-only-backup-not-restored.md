# read-only-backup-not-restored: a read-only backup could not be restored
**State:** fixed

**Found by.** An independent test of the ledger.

**How it showed.** Exit 1, "Permission denied", with no file named.

**Cause.** The copy kept the mode of its source, and was then opened for writing.

**Fix.** Only the bytes are copied, and an error names the file.

**Test.** `a_restore_takes_a_copy_that_is_read_only_and_refuses_one_that_has_lost_its_end`.
