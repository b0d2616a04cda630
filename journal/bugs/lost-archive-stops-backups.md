# lost-archive-stops-backups: a backup could never be updated once its source had lost its archive
**State:** fixed

**Found by.** An independent test of the ledger.

**How it showed.** A lone node lost the disk with `blocks.log`. Every later `ledger backup` exited 1, though the backup had all that the archive had.

**Cause.** A mirror fetched block 0 at every start, and the source read it from its first file.

**Fix.** A mirror reads block 0 from its own folder, and asks the source only for the rules and that block's hash.

**Test.** `a_backup_mends_its_own_damage_and_outlasts_the_archive_of_its_source`.
