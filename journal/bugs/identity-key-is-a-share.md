# identity-key-is-a-share: a stolen identity key gives a key node's past shares
**State:** partly fixed

**Found by.** The threat model.

**How it showed.** Without `backup`, every dealing key follows from the identity key. With it, a founder's first still did. So nine keys that are stolen over any span of time open everything.

**Cause.** Promise D2: the identity key, backed up once, and the ledger bring a node's share back in every epoch.

**Fix.** `veilpay keygen --backup DIR` makes a founder's first dealing key apart from its identity. The node takes it over, and erases it like any other. So with `backup`, no share follows from the identity key.

**Still open** without `backup`, and for epoch 0 of networks that exist. No fix is possible while D2 holds. A thief has that key and the ledger as it was in each epoch, which is all that the node had. Only a second secret that changes, and is erased, helps. That is `backup`, and it cannot be the default: beside the identity key alone, five lost disks would lose the network's key.
A share that was dealt in a cancelled change cannot be taken back either.

**Test.** `a_founders_first_key_outlasts_its_disk_and_is_in_no_file_once_it_is_erased`, and two of the founders in `parties_that_share_only_public_halves_run_a_payday_over_tls`. Expected to fail: `a_thief_of_the_identity_key_gets_no_share_of_a_past_epoch`.
