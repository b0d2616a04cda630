# backup-costs-a-read-only-node-its-share: a key node that did as `status` advised got no more shares
**State:** fixed

**Found by.** An independent test of the operators' tools.

**How it showed.** Its identity was in a read-only folder, so `status` told it to set `backup`. It then took its dealing key off the ledger for good.

**Cause.** With `backup` a node makes fresh keys, and registers one only once it is there and beside the identity key.

**Fix.** If the second cannot be written, that copy goes into the data folder. With the backup alone, one lost disk would lose the share. With the identity's own key, `backup` would silently protect nothing.

**Cost.** Such a node's data folder holds a secret. Emptying it leaves one copy until the node's next start, and only one of the keys that are no longer in use.

**Test.** `a_node_that_cannot_write_beside_its_identity_has_its_own_copy_in_its_data_folder`. The script that showed it passes.
