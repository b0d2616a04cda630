# read-only-key-folder-keeps-no-proof: key nodes kept no proof of a ceremony, and only their logs said so
**State:** fixed

**Found by.** An independent test of the operators' tools.

**How it showed.** Their identities were in folders that they could not write. After a restore to before a change of key nodes, no payslip opened.

**Cause.** Proofs went only beside the identity key, and a failure was a warning in the log.

**Fix.** Such a node keeps them in its `backup`. One that has nowhere to keep them is named by `veilpay status`, and `KeyNodeKeysAtRisk` fires. It keeps trying, and the ledger has all that it needs until a restore.

**Test.** `a_node_that_cannot_write_beside_its_identity_keeps_proofs_in_its_backup_or_says_so`.
