# reader-list-in-run-numbers: The list of readers names runs only by number

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** It said "totals of run 1", which tells a worker nothing of the month.

**Cause.** The list did not read the runs.

**Fix.** Each run has its days. A command that makes two requests is still listed twice, since the list is of requests.

**Test.** `apps/web/test/office-words.test.ts`.
