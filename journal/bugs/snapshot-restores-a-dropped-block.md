# snapshot-restores-a-dropped-block: a restore of a node's folder called a block final that was not
**State:** fixed

**Found by.** An independent test of the operators' tools.

**How it showed.** A folder was copied, `ledger_reorg` then dropped six blocks, and the copy was restored. The oldest of the six was final in it.

**Cause.** A node calls a block final while the sixth after it is still being written. So the same bytes may belong to a ledger that has confirmed that block, or to one that went on to drop it.

**Fix.** `restore` says that its last block may not have been final, and with `--json` as `was_surely_final`.

**Open until then:** it keeps that block, since losing a confirmed one is worse, and only the control port for fault tests can drop one. Waiting for the sync before each announcement would end the doubt, and add a sync to every payslip's wait.

**Test.** Expected to fail, after it has checked what `restore` says: `a_restore_of_a_nodes_folder_keeps_only_what_was_final`.

**Closed by [witnesses](../witnesses.md#what-a-restore-keeps).** Their mark says whether a reorganization has come since the copy. `restore` keeps the doubtful block only if none has, and refuses a node's folder unless witnesses are named.
The test above passes, and `a_restore_of_a_snapshot_keeps_its_next_block_only_if_that_has_stayed_on_the_chain` plays both fates of the same bytes. With witnesses that know nothing, as in a trial, it keeps the block and says so.
