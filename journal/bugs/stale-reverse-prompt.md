# stale-reverse-prompt: an open question reversed the correction

**State:** fixed

**Found by.** An independent test of the pages, in a browser.

**How it showed.** While one tab asked about $12,333.33, another reversed it and paid $3,423.33. OK took back the second.

**Cause.** The job named a period and a worker.

**Fix.** It names the payment, by its run and index. If that one is reversed already, nothing is sent.

**Cost.** None.

**Test.** `a question that was left open reverses no payment but the one that it named`, in `apps/web/test/true-figures.test.ts`.
