# page-review-never-ends-on-a-thin-link: on a very slow link, the page never finished reviewing a large file
**State:** fixed

**Found by.** An independent tester of the fix of [dropped-abandonment-counts-as-checked](dropped-abandonment-counts-as-checked.md), which did not cause it.

**How it showed.** With 500 workers at 750 kbit/s, the review of a pay file showed neither a result nor an error in 140 s.

**Cause.** The page read every worker's record at one block. If that outlasted the block's state, all of it began again.

**Fix.** It reads 100 at a time, each at the newest block. A hire vouches only for the dismissals up to the block at which that reading began.

**Cost.** Two more round trips for each 100 workers. A link that cannot carry 100 records while a state lasts still fails.

**Test.** `apps/web/test/large-files.test.ts`, which failed without the fix. The test of 50,000 staff on the pages has since taken its place.

**Attack.** An independent tester reran the case once: the review ended in 32 s. In a file of 205, rejected salaries at places 100, 101 and 205 were each named with the right line, and once they were corrected the run's totals were right. Two workers were hired and dismissed again between the page's first and second hundred: the hire was refused, and took neither back. Nothing new was found.

**Commits.** cc89095.
