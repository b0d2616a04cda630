# trial-restore-halts-a-lone-ledger: key nodes that had tried a restore halted the live ledger for good
**State:** fixed

**Found by.** An independent test of the fix of [copy-from-before-a-restore-runs](copy-from-before-a-restore-runs.md).

**How it showed.** Two of four key nodes served on a trial of a backup, and were pointed at the live ledger again. That ended with 7, and then with 3 at every start.

**Cause.** Any higher mark passed for a later restore.

**Fix.** A key node says since when it has been on its chain. That counts against another chain only if that one stood still at the time: before its present start, or for over 30 s.
A trial during such a standstill is the same, fact for fact, as a real restore. So that verdict is no longer for good: `blocks.outdated` says why, and that its operator may delete it. A trial at the live folder's own path likewise needs only the operator's word.

**Cost.** A ledger that never stopped is not halted even if its key nodes have really left it, since that looks like a trial. They halt themselves when they meet it.

**Test.** `key_nodes_halt_only_a_chain_that_stood_still_when_they_left_it_whatever_the_marks`, `key_nodes_halt_a_given_up_chain_that_has_run_and_restarted_since`.
