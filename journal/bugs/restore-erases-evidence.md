# restore-erases-evidence: the documented restore erased every key node's evidence
**State:** fixed

**Found by.** An independent test of the operators' tools.

**How it showed.** After a restore, `/v1/evidence` was empty, though the liar still sat.

**Cause.** The only copy was in the data folder, which a restore has everyone empty.

**Fix.** A second copy lies beside the identity key, and each fills the other.

**Test.** `evidence_outlasts_an_emptied_data_folder`.
