# backup-hangs-at-its-start: a backup waited for ever if the ledger died between its first two calls
**State:** fixed

**Found by.** An independent test of the ledger.

**How it showed.** It still waited after 150 s.

**Cause.** It fetched block 0 twice, and only the first had a time-out.

**Fix.** It fetches it once.

**Test.** `a_backup_gives_up_on_a_source_that_answers_only_once`.
