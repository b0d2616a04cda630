# identity-key-is-a-share: a stolen identity key gives a key node's past shares
**State:** open

**Found by.** The threat model.

**How it showed.** Without `backup`, every dealing key follows from the identity key. With it, a founder's first still does. So nine keys that are stolen over any span of time open everything.

**Cause.** Promise D2: the identity key, backed up once, and the ledger bring a node's share back in every epoch.

**Fix.** None is possible while that holds. A thief has that key and the ledger as it was in each epoch, which is all that the node had. Only a second secret that changes, and is erased, helps. That is `backup`, and it cannot be the default: beside the identity key alone, five lost disks would lose the network's key.
Founders could make their first dealing key apart from their identity. That helps only networks that are yet to be founded, and was not built. A share that was dealt in a cancelled change cannot be taken back either.

**Test.** Expected to fail: `a_thief_of_the_identity_key_gets_no_share_of_a_past_epoch`.
