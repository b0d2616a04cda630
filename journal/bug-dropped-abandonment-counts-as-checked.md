# dropped-abandonment-counts-as-checked: after a dropped abandonment, every later run paid a rejected salary as $0 and said "done"
**State:** fixed

**Found by.** An independent tester of the fix of [dropped-correction-counts-as-checked](bug-dropped-correction-counts-as-checked.md).

**How it showed.** Run 1 was abandoned, and the page offered run 2 while that was not final. While the wallet's prompt was open, a reorganization dropped the abandonment, another program set a salary that is rejected, and another clerk finished run 1.
Run 2 named the salary. But from then on both clients paid $0 and reported success. That breaks Y24.

**Cause.** Both clients took a salary for checked if a run had ended between the block that set it and an earlier pay. The page took an abandonment from the newest block, so run 1's end could move to after run 2's check.

**Fix.** The page reviews a file only once the abandonment of the latest run is final.

**Cost.** A file that is chosen just after an abandonment waits for that to be final.

**Test.** "a file is reviewed only once the abandonment of the latest run is final", in `web/test/periods.test.ts`. It failed without the fix.

**Attack.** Not yet attacked.
