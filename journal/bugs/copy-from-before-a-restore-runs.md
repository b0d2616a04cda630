# copy-from-before-a-restore-runs: after a restore of a backup, no node can halt the lone ledger's earlier folder
**State:** fixed

**Found by.** An independent test of the fix of [old-folder-starts-silently](old-folder-starts-silently.md).

**How it showed.** That folder was started in the restored one's place, on another machine, and confirmed transactions. The other nodes waited for their final blocks.

**Cause.** A backup has a salt of its own, so the earlier folder cannot check the restored chain's certificates.

**Fix.** On another machine the folder now [needs its operator's word](old-folder-starts-silently.md). On any machine, key nodes sign which restore they have gone on with, and more of them than may be bad halt it ([the decision](../restores.md#an-old-folder)).

**Limits.** The folder's chain must have stood still at the restore, or when the key nodes joined that. One that was only cut off [runs on](old-folder-starts-silently.md). It heeds only a network that the first account of `--fund` deployed, and only key nodes that sit in its own chain. On its own machine it runs until they call, which is what is left of `old-folder-starts-silently`.

**Cost.** A key node signs one more call a second.

**Test.** `key_nodes_stop_a_machine_that_comes_back_after_its_ledger_was_restored_elsewhere`, and `only_more_key_nodes_than_may_be_bad_can_say_that_a_ledger_was_given_up`.

Where the ledger did not fund the network's deployer first, no key node can halt such a folder. That belongs to [old-folder-starts-silently](old-folder-starts-silently.md).
