# restore-replays-checkpoints: after a ledger was restored from a backup, one stranger's transaction ended the network

**State:** fixed, by the second fix below. The first held only if whoever restored the ledger wrote `blocks.lost`, and did not understate the height.

**Found by.** An independent tester of the operator's tools, on 6c8b07e.

**How it showed.** A lone ledger was restored as ledger.md said. A stranger had kept the calldata of the lost blocks' checkpoints, and sent one again when its height had work once more.
The lost chain's root was recorded for good. Every operator exited with 7, at every start and on empty folders too, and no payslip opened.
The same worked after the same parties had deployed anew on a fresh ledger, since every contract got its old address.

**Cause.** A checkpoint names its block by height, which is enough while final blocks are never replaced. The restore gave the lost heights to other transactions.

**Fix.** No lost height is used again. A lone node that finds a log without `blocks.end` refuses to start until `blocks.lost` says how high the chain can have got. It appends empty blocks up to there, and only then writes `blocks.end`,
so a start that is cut short answers nobody and the next one goes on. An old checkpoint can still be recorded, but for a block that has no work, where nobody asks for it.
And `deploy` now creates the factory with a random salt, so no two deployments share an address, and no signature of one holds in another.

Binding checkpoints to their block's hash would need no number from a person. But a contract sees only the last 256 hashes and a checkpoint may come days late, so the executor would have to store something for every block,
and the signed format would change. That was not tried. The clock gives a bound too, but only if it is right and `--block-ms` never changed.

**Cost.** One more step in a restore, and a sync for each empty block. The node can check the number only against its log: one that is too low leaves the heights above it open to this attack.
A log that is lost altogether looks like a first start, and needs a new deployment. Another chain that gives up final blocks is not covered.

**Test.** `a_restored_log_gets_no_transaction_at_a_height_that_was_lost` in `devnet/ledger/tests/node/damage.rs`, and `checkpoints_of_lost_blocks_harm_no_network_whose_ledger_was_restored` in `apps/cli/tests/e2e/checkpoints.rs`,
which records false roots for 300 lost blocks in both tiers. `the_same_deployment_on_a_new_ledger_is_another_network` in `parties.rs` beside it holds the salt. All three fail without the fix. The tester's script, run again: as it was, the ledger refuses to start. With `blocks.lost` written and every kept checkpoint sent,
no operator halts and the payslips open, also after restarts on the same and on empty folders.
`a_lone_node_that_may_have_lost_a_block_refuses_to_start_until_the_loss_is_accepted` was replaced by one that also writes `blocks.lost` when it accepts the loss. Its cases and assertions are the same.

**Attack.** An independent tester found that the documented restore holds, with 12 kills during the fill. But in a whole restored folder, and at replicas, `blocks.lost` was ignored and deleted, and the replay worked.
Such a node now refuses to start and keeps the file, which `a_node_that_cannot_fill_the_lost_heights_refuses_to_start` holds. The replay after a new deployment also worked on 9cce68b, which had no salt yet.
On 8f31f5d the tester ran all of these again once. The folder and the replicas were refused. With `blocks.end` and `index/` deleted the folder was filled, and neither there, nor after the documented restore or a new deployment, did a kept checkpoint halt an operator.
An old whole folder without that file still starts, at a lone node or at all three replicas, since nothing in it shows the loss. ledger.md says what to do instead, and `an_old_copy_of_a_whole_folder_gets_no_transaction_at_a_height_that_was_lost` is expected to fail.

The tester also found that the lost transactions are valid again. A stranger resent an employer's grant to an auditor and left out its revocation, and the auditor read the totals, twice of twice.
A deposit with a reference and a pay run that were resent so were not doubled when the employer repeated them. ledger.md now says to repeat every revocation, but nothing enforces that.

It checked the replaced test by reading, and found it as strict: all seven damages and their assertions are unchanged, and the one new line comes after the refusal has been asserted.

**Second fix.** The guess that binding to the hash needs the contract to know it was wrong. Operators sign `(batch, blockHash, root)`, and the contract files the root under both, unchecked.
A lost block's checkpoint lands under a hash that nobody asks for, and `crates/chain/src/checkpoints.rs` drops its event before any node sees it.
`an_old_copy_of_a_whole_folder_gets_no_transaction_at_a_height_that_was_lost` was about heights, which may now be used again. In its place `a_lost_blocks_checkpoint_for_a_height_that_has_other_work_halts_nobody`
records false roots for 32 heights around one that has work, and wants the true root recorded and no operator halted, on empty folders too.

**Commits.** 0e33078, 57f7d67, f83e681.
