# restore-pays-a-cancelled-withdrawal: a restore revived a withdrawal that was called off

**State:** fixed

**Found by.** An independent test of the operator's tools.

**How it showed.** The next `pay` sent $30,000 to the wrong address.

**Cause.** A waiting withdrawal did not carry the mark of restores. Nor did a run, whose hold or reversal may be lost too.

**Fix.** No funding pays a withdrawal from before a restore, and a run from before one counts as held. The funding refuses, and does not call the withdrawal off by itself, since a release would then report one that had not happened.

**Cost.** After a restore, a firm with such a withdrawal pays nobody until an officer has called it off.

**Test.** `Restores.t.sol`.
