# large-pay-file-outlives-final-state: on a slow link, the page could not review a pay for 500 workers
**State:** fixed

**Found by.** An independent tester of the fix of [dropped-correction-counts-as-checked](dropped-correction-counts-as-checked.md), which caused it.

**How it showed.** At 1.6 Mbit/s, choosing the file ended with "Requested resource not found", 3 times of 3.

**Cause.** The page read each worker's record twice, once at the final block. The bundled ledger keeps that block's state for only eight more.

**Fix.** It reads each record once, at the newest block, and waits if a salary was set after the final one.

**Cost.** None.

**Test.** "a review reads a worker's record once…", in `apps/web/test/periods.test.ts`, which failed without the fix. It was moved, unchanged, to the start of its file: after the tests that abandon a run, a review has two more reasons to read the record, and it failed. An independent tester read the move: the test is the same, and the two reads that the fix removed do not depend on any earlier run.

**Attack.** The tester who found it reran the case with the pages of e87a556. On the same link, 500 workers were reviewed 2 times of 2, in 24 and 10 s, as before the bug. A correction that was dropped while the review waited was still not believed.

**Commits.** df7f49e.
