# page-stuck-behind-logs: after a stranger's logs, an open employer's page never showed another change

**State:** fixed

**Found by.** A search for other forms of [run-stuck](run-stuck.md). Who made it is not recorded.

**How it showed.** It was found in a search for other forms of [run-stuck](run-stuck.md). A proxy refused every search that included one block, as the ledger does behind 2 GiB of a stranger's logs. A worker was then hired, and two minutes later the open page still showed the old staff. Only loading it again would have helped.

**Cause.** The page takes one snapshot of the firm, and then searches from the firm's last event to the head. Blocks that are too full to search stay so, and the search could not get past them.

**Fix.** When that search fails, the page shows the error and takes a new snapshot at its next poll. The snapshot comes from the contract's state, and lies past those blocks.

**Cost.** A search that fails for any other reason also costs a new snapshot, as loading the page does. The worker's list of readers has no state to fall back on, and still [needs an indexer](../../docs/pages.md#limits) on such a ledger.

**Test.** `an open page follows the firm again…` in `apps/web/test/mistakes.test.ts`, which is the first case. It fails without the fix.

**Attack.** An independent review ran the test again, and read the rest. A search that fails on a block which is not yet final is cured by a later snapshot. Polls that overlap cost at most one more snapshot, and the snapshot asks for logs only by a block's hash. The only other follower is the list of readers, which shows its error and no false list, and looks back 4,000 blocks when it is loaded again. The test that was moved to a helper refuses the same searches as before. Nothing broke.

**Commits.** 546569a.
