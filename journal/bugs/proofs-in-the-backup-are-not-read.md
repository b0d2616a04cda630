# proofs-in-the-backup-are-not-read: a change of key nodes stayed lost although every node had its proof
**State:** fixed

**Found by.** An independent test of the operators' tools.

**How it showed.** Key nodes could not write beside their identity keys during a refresh, so the proofs went to `backup`. Their folders were mended, and the ledger was restored. It stayed at epoch 0.

**Cause.** [An earlier fix](read-only-key-folder-keeps-no-proof.md) chose one folder by a trial write at the start, and read only that.

**Fix.** There is no choice. A node writes both, reads both at every look, and makes a missing copy from the other. So a backup that is mounted late counts too.

**Cost.** A backup that hangs holds the proofs up for 10 s once, and is then passed over.

**Test.** `a_proof_on_either_disk_is_found_and_put_on_the_other`. The script that showed it passes.
