# send-to-lost-address: The page sends money to a key that the firm knows to be replaced

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** After a worker's recovery, a colleague sent $0.875 to her old address, with the usual question and no warning.

**Cause.** The card did not ask the firm about the recipient.

**Fix.** It asks, refuses a worker's former key, and names the address that took over. Only the page's own firm is asked. What reaches a former key in any other way is fetched by repeating the recovery.

**Test.** `apps/web/test/where-money-goes.test.ts`.
