# own-app-disowned: `deployApp` succeeded, and then called its own app not genuine

**State:** fixed

**Found by.** Not recorded.

**How it showed.** A backend that was one block behind got the two calls after the receipt. `deployApp` threw `UnverifiedAppError`, though the app was in a block.

**Cause.** A client knows a stale head by the highest block that it has seen. But the block of a receipt did not count as seen, so the newest block could be one from before the client's own transaction.

**Fix.** `waitForReceipt` notes the receipt's block, and a lower head is asked for again. That also serves whatever a page reads of the newest block after its transaction.

**Cost.** After a reorganization to a shorter chain, one look at the head takes 13 calls, as it already did once a higher head had been seen.

**Test.** "a backend that is one block behind does not disown an app that was just deployed" is the first case. It failed without the fix, and passes with it.

**Attack.** An independent review broke it. A client takes a lower head for the truth after 13 calls, which have no pause between them. So a backend that stayed one block behind still made `deployApp` throw `UnverifiedAppError` (run).
If the newest block lacks the app, `deployApp` now looks in the block of its own receipt, by hash. A backend that lacks that block gives an error of the ledger, which is no verdict on the app. By reading, that also covers a reorganization between the receipt and the check.
Test: "nor does one that stays behind, however often it is asked", which failed before.
A second independent review read that repair, and did not break it: only `deployApp` names a block, and the code's hash is still compared. But both tests failed when the receipt was delayed for 7 s, since the ledger had by then forgotten the stale block's state. Their stale backend now answers for that state itself. They pass with that delay, and both fail with the two fixes taken out.
A third review found that replacement weaker: its backend had the app in every block but the stale one, so both tests passed when `deployApp` looked in the earliest block in place of its receipt's (run). Now only later blocks have the app. The second test fails with that fault, and both pass when the receipt is delayed for 8 s.
A fourth review read it, and found both tests as strict as their first forms: the stale block and all before it lack the app, and the assertions are the same. Of old blocks they read only headers, and the calls that the first counts follow from each other, so neither depends on the machine's speed.

**Commits.** 3c5af8a, 3f54fe4.
