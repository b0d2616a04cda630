# slow-link-gets-no-backup: a ledger with large blocks could not be backed up over a slow link
**State:** fixed

**Found by.** An independent test of the ledger.

**How it showed.** At 2 Mbit/s each run gave up after 60 s.

**Cause.** Only a whole new block counted as progress.

**Fix.** The bytes of the reply that is arriving count too.

**Test.** `a_backup_waits_for_as_long_as_bytes_arrive`.
