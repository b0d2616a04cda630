# second-restore-upgrades-twice: a second upgrade from 0.1.0 made a confirmed deposit read as zero

**State:** fixed

**Found by.** An independent test of the fix of [restored-first-release-cannot-be-upgraded](restored-first-release-cannot-be-upgraded.md).

**How it showed.** A backup from before the upgrade was restored, and then a newer one. `up` upgraded again, and a treasury read $161,845.52 for $162,845.52.

**Cause.** The network file named the second upgrade, and the ledger held the first. Inputs count only under the contracts that they were made for.

**Fix.** `up` keeps each upgrade's file, and returns to the one whose contracts the ledger has.

**Open until 45467612.** `network upgrade` by hand, given the wrong file after such a second restore, makes another upgrade. Only the manual warns of it. Left to try: have the command find an earlier upgrade on the ledger.

**Second fix.** `network upgrade` and `up` search the ledger's logs for the founders' seating, and take the newest upgrade whose contracts are genuine and with which key nodes have registered. `up` no longer keeps undone files.
A list of upgrades in a contract whose address follows from the Executor's would be one read. But earlier releases have not put theirs into it, so the search would be needed too, and a stranger could add to either.

**Cost.** One search of the logs since the network's deployment, at an upgrade.

**Test.** `a_network_that_is_restored_to_before_its_upgrade_is_upgraded_again`. `earlier_upgrades.rs` has the upgrades of both earlier releases, each beside a stranger's.
