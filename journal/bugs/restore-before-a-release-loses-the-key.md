# restore-before-a-release-loses-the-key: a backup with the code of 0.2.0 could not take a lost ceremony back
**State:** fixed

**Found by.** An independent test of the fix of [restore-loses-the-key](restore-loses-the-key.md).

**How it showed.** A network was backed up, got the new code, and replaced two of four key nodes, who destroyed their keys. After a restore of that backup nothing opened. `restore` had said that key nodes bring every change back, and that all signatures are void.

**Cause.** The restored `Committees` has no `reseat`, and only the key nodes who sat then could release one that has.

**Fix.** Before a key node signs a ceremony, it signs the hash of the code that has been released, and every key node keeps that code with a quorum's signatures. On a restored ledger, one call of `reseat` runs in that code, if the restored contract's own `checkQuorum` accepts them ([the decision](../restores.md#a-backup-from-before-the-release)).
No contract's code changes. `restore` reads which code the backup runs, and says what holds for it.

**Cost.** One small transaction for each key node, once, and 22 KB of its disk for each epoch. `restore` now decodes every block, where it only checked their sums.

**Limits.** A key node that left before any newer code was released has signed nothing, and a backup of 0.1.0 has no committees. The manuals of those releases ask for a newer backup before keys are destroyed, and `restore` names both cases.

**Test.** `the_key_outlasts_a_restore_to_before_the_release_although_half_its_holders_have_left`, on a frozen network. It also tries too few signers, signers who sat only later, other code, and a ledger that was never restored.
