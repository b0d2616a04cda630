# restore-revives-a-revoked-grant: a revoked auditor read again after a restore
**State:** fixed

**Found by.** An independent test of the ledger.

**How it showed.** The auditor opened the totals and the treasury.

**Cause.** The revocation was only in lost blocks.

**Fix.** At its first start a restored ledger revokes every revocable right to read, through the executor itself. [The decision](../restores.md) has the options and the exceptions. It costs a read of every block with a grant, and employers must grant outsiders again.

**Test.** `a_restore_keeps_the_key_and_all_that_its_backup_had_and_revives_no_grant`, `only_an_app_whose_code_shows_that_it_never_revokes_keeps_its_grants`.
