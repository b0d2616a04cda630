# restore-resends-lost-transactions: after a ledger is restored, a lost grant can be brought back without its revocation
**State:** fixed

**Found by.** An independent tester of the fix of [restore-replays-checkpoints](restore-replays-checkpoints.md), which did not cause it.

**How it showed.** A restore lost the blocks in which an employer had granted an auditor access and revoked it. The auditor sent the employer's signed transactions again, up to the grant, and read the totals. That breaks Y22.
Deposits and pay runs that came back so were not doubled when the employer repeated them.

**Cause.** Nonces go back with the chain, so each lost transaction is valid again. The restore has already given up final blocks, on which every promise rests.

**Fix.** A transaction names only a chain id and a nonce, and a new chain id is a new network. So a start that finds `blocks.lost` appends a block that sets a floor for nonces, and enough empty ones to make it final.
A sender whose nonce is lower counts as being at the floor. `blocks.lost` is deleted only after that is on disk.

| Option | Why not |
|---|---|
| Add a million to each account's nonce | An account that was first funded in a lost block has none yet. Its transactions would be valid once it is funded again. |
| Go by the restored height | A second restore of the same copy would give the same floor, if the same height were written. |
| Go by the clock alone | A clock that is behind would give a floor below the last one, and so void nothing. |
| A new field in the header | It changes what is stored. One storage slot of an address that nobody holds does not, so old folders open as they are. |

So the floor is the Unix time in microseconds, or over 2^32 above the last floor if that is more. It stays below 2^53, which JavaScript needs, until the year 2255.
Only the sender of the running transaction is raised. If every account were, no contract could be created, since its address would seem taken.

`Sender` needed no change. It already signs again a transaction whose nonce a final block has passed.

**What is left.** The restore itself loses a revocation of a grant that is older than the copy, so that must be repeated. A node that is never told of a restore sets no floor ([restore-replays-checkpoints](restore-replays-checkpoints.md)).

**Tests.** `nobody_can_bring_back_a_transaction_that_a_restore_lost` was expected to fail, and now passes unchanged. `each_restore_of_one_copy_voids_what_was_signed_before_it_and_every_account_can_go_on` and
`a_sender_that_outlives_a_restore_lands_each_transaction_once` are new. `a_restored_log_gets_no_transaction_at_a_height_that_was_lost` now asks for its nonce, and expects exactly the floor where it expected the old nonces.

**Attack.** An independent review lost a grant, a revocation, a funding and a new account's first transaction, and restored the same copy eight times, killing the node 0.01 to 0.7 s into each restore. The auditor stayed refused, and the network went on.
In six restores one of the six transactions that it sent again was answered with its hash. The reviewer took that for one which the copy had kept, and did not confirm it. The two changed tests were found as strict as before.
