# large-pay-file-outlives-final-state: on a slow link, the page could not review a pay for 500 workers
**State:** fixed

**Found by.** An independent tester of the fix of [dropped-correction-counts-as-checked](bug-dropped-correction-counts-as-checked.md), which caused it.

**How it showed.** At 1.6 Mbit/s, choosing the file ended with "Requested resource not found", 3 times of 3.

**Cause.** The page read each worker's record twice, once at the final block. The bundled ledger keeps that block's state for only eight more.

**Fix.** It reads each record once, at the newest block, and waits if a salary was set after the final one.

**Cost.** None.

**Test.** "a review reads a worker's record once…", in `web/test/periods.test.ts`, which failed without the fix.

**Attack.** Not yet attacked.
