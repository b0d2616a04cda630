# repair-waits-for-ever: an operator never repaired a pack whose block was pruned

**State:** fixed

**Found by.** [The project's own notes](../operator-store.md), and then an independent test.

**How it showed.** The operator stopped computing, logged nothing of the missing block, and stayed ready.

**Cause.** A repair took its batch's handles only from the ledger's block.

**Fix.** If the ledger does not give the block, a peer gives the manifest, which is checked against the pack's root. Whether a lost zero was a rejected input is in no root, so that takes the word of more peers than may be bad. If nobody has the batch, the repair logs that, and an operator that needs the pack is stalled.

**Test.** `a_lost_pack_whose_block_is_pruned_is_repaired_from_peers_with_its_rejected_inputs`.
