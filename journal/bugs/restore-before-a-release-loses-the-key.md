# restore-before-a-release-loses-the-key: a backup with the code of 0.2.0 cannot take a lost ceremony back
**State:** open

**Found by.** An independent test of the fix of [restore-loses-the-key](restore-loses-the-key.md).

**How it showed.** A network was backed up, got the new code, and replaced two of four key nodes, who destroyed their keys. After a restore of that backup nothing opened.

**Cause.** The restored `Committees` has no `reseat`, and only the key nodes who sat then could release one that has. The fix had also let leavers destroy their keys once the proof was kept, without a newer backup.

**Fix.** None yet. The manual again asks for a backup since the change, and for one after each release.
Only the ledger could put the code there, by calling `Releases.release` at the restore. It must not do so unasked, since code changes only with the key nodes' approval. As an option of `restore` that is left to try. Key nodes keep their proofs, so it would also mend a ledger that has been restored already.
