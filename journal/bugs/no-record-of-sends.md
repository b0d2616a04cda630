# no-record-of-sends: after a reload, nothing said what had been sent

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** Nothing listed past or unfinished payments, and one balance just after a reload still had $200 that had gone.

**Cause.** The page stores nothing, and read only the final balance.

**Fix.** The card lists the page's movements, which the token keeps under their numbers, and every spend of the last hour that could still be finalized. The balance waits for a movement that is in a block and not final. Movements with other references, as from the command line, cannot be listed from the token's state, and the list says that it has only the page's.

**Cost.** Showing a balance searches an hour of logs, in nine calls with blocks of a second. The balance does not wait for that.

**Test.** "after a reload, a worker sees what it has sent, and what it has only begun to", in `apps/web/test/money-once.test.ts`. No test holds the wait for finality.
