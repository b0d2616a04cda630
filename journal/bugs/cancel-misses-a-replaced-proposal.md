# cancel-misses-a-replaced-proposal: a cancel did not hold what an earlier proposal had paid of its file

**State:** fixed

**Found by.** A suspicion of an independent test of the fixes.

**How it showed.** Half of a file was due, and the command had written a new proposal for the rest. The approver cancelled that. A later `pay` made the first half final.

**Cause.** The contract holds only the run of the approval that is cancelled.

**Fix.** A proposal's file names the due runs that have some of its pay file, and `cancel` holds those too. The employer writes that list, and can release alone anyway.

**Cost.** One more transaction for such a cancel.

**Test.** `e2e/clerks/side_by_side.rs`.
