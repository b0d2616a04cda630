# restore-loses-the-key: a restore to before a change of key nodes left nothing that could be decrypted
**State:** fixed

**Found by.** An independent test of the ledger.

**How it showed.** Two of four key nodes were replaced after the backup, and destroyed their keys. After the restore every read exited 6.

**Cause.** The restored chain had dealings only for the old seats, and no node kept any.

**Fix.** Both committees sign each ceremony, every key node keeps that proof with the dealings, and sends it to a ledger that lacks it ([the decision](../restores.md)). It costs up to two small transactions for each key node and ceremony, a second verification of the dealings, and some 230 KB of disk. It needs this release's `Committees` on the backup: see [restore-before-a-release-loses-the-key](restore-before-a-release-loses-the-key.md).

**Test.** `a_restore_keeps_the_key_and_all_that_its_backup_had_and_revives_no_grant`, which loses two ceremonies, and `RestoredCommittees.t.sol`.
