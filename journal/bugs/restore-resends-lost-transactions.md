# restore-resends-lost-transactions: after a ledger is restored, a lost grant can be brought back without its revocation
**State:** open

**Found by.** An independent tester of the fix of [restore-replays-checkpoints](restore-replays-checkpoints.md), which did not cause it.

**How it showed.** A restore lost the blocks in which an employer had granted an auditor access and revoked it. The auditor sent the employer's signed transactions again, up to the grant, and read the totals. That breaks Y22.
Deposits and pay runs that came back so were not doubled when the employer repeated them.

**Cause.** Nonces go back with the chain, so each lost transaction is valid again. The restore has already given up final blocks, on which every promise rests.

**Why it is open.** A transaction names only a chain id and a nonce, so a ledger cannot tell a lost one from one that was signed after the restore. A new chain id is a new network.
The ledger could raise every nonce past all that may have been used. That needs a new kind of block, and was not tried. No figure is wrong, and nothing is lost beyond the restore's own loss.

**Way around it.** Repeat every revocation after a restore, as [ledger.md](../../docs/ledger.md#a-damaged-disk) now says.

**Test.** `nobody_can_bring_back_a_transaction_that_a_restore_lost`, in `devnet/ledger/tests/node/damage.rs`, is expected to fail.

**Commits.** 2bdb3e7.
