# identity-key-is-a-share: a stolen identity key gave a key node's past shares
**State:** fixed

**Found by.** The threat model.

**How it showed.** Without `backup`, which was the default, every dealing key follows from the identity key. So nine keys that are stolen over any span of time open everything.

**Cause.** Promise D2: the identity key, backed up once, and the ledger bring a node's share back in every epoch. Only a second secret that changes, and is erased, helps. That is `backup`.
It cannot be switched on for a node: beside the identity key alone, five lost disks would lose the network's key.

**Fix.** There is no default. `veilpay keygen` prints a founder's `sealing_key` only with `--backup DIR` or `--decline-backup`. Any other key node starts only with `backup` or `decline_backup = true` in `node.toml`.
That also stops a founder who made its key with `--backup`, and forgot the setting: it used to go back to the key of its identity without a word.

**What stays.** Founders of earlier releases who gave no `--backup` keep running, and their identity key still opens their shares of past epochs. Dealings stay on the ledger, so nothing can take those back.
`veilpay up` declines, since all its keys are on one disk.

**Test.** `a_newcomer_without_a_backup_registers_no_key_until_its_owner_declines_one`, `a_thief_of_the_identity_key_gets_no_share_of_a_past_epoch`, and the founders in `parties_that_share_only_public_halves_run_a_payday_over_tls`.
The second was expected to fail without a backup. It now runs with one, since no node runs without one unasked.
