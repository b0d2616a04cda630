# restored-first-release-cannot-be-upgraded: the second upgrade needed a file that the first had replaced
**State:** fixed

**Found by.** An independent test of the operators' tools.

**How it showed.** A copy of the ledger from before the upgrade from 0.1.0 was restored. `up` failed with "buffer overrun", and `network upgrade` said that the file was of this release already.

**Cause.** Both went by the network file alone.

**Fix.** Both ask the ledger. If it lacks the new contracts, and a restore has given the upgrade's block up, they take the old addresses from `[contracts.founding]`. Any other ledger that lacks them is refused: it may be behind, or hold another upgrade. `up` keeps the undone upgrade's file, in case the restore was a trial.

**Cost.** A restore with a `--reached` below the upgrade's block must be done again, as the error says.

**Test.** `frozen::a_network_that_is_restored_to_before_its_upgrade_is_upgraded_again`. The script that showed it passes.

**What failed.** An independent test restored the older backup and then a newer one. `up` upgraded once more, and a deposit made under the first upgrade read as zero. So it now looks first for a kept file whose contracts the ledger has. By hand, the choice of the file is the operator's, as with any run of `network upgrade`.
