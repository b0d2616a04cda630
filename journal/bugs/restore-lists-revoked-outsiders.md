# restore-lists-revoked-outsiders: after a restore, a firm listed auditors who could no longer read
**State:** fixed

**Found by.** The author of the revocations at a restore, by reading.

**How it showed.** The employer saw an auditor among those who may read, and the auditor saw runs that did not open.

**Cause.** The ledger revokes at the executor, and the firm keeps its own list.

**Fix.** The ledger also notes the height of a restore, and `disclosedTo` and `disclosedAt` leave out what was granted below it. The code of 0.2.0 noted no outsider's latest grant, so for those `disclosedTo` asks the executor.

**Limits.** An outsider stays listed until it is revoked if its firm is of 0.1.0, which cannot change, or if 0.2.0 granted it over 800 values. It can read none of them.

**Test.** `a_restore_keeps_the_key_and_all_that_its_backup_had_and_revives_no_grant`, and for a firm of 0.2.0 `the_key_outlasts_a_restore_to_before_the_release_although_half_its_holders_have_left`.
