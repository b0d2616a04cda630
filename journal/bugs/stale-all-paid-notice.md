# stale-all-paid-notice: "All that was due is paid" stood above due runs

**State:** fixed

**Found by.** An independent test of the pages, in a browser.

**How it showed.** It stayed after the next pay.

**Cause.** Nothing took the notice away.

**Fix.** It shows only while nothing is due.

**Cost.** None.

**Test.** `a question that was left open releases nothing that it did not name`, in `apps/web/test/money-on-its-way.test.ts`.
