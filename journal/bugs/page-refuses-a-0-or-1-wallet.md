# page-refuses-a-0-or-1-wallet: The firm takes nothing from a wallet whose signatures end in 0 or 1

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** Such an employer could change nothing, and such a worker could not collect without gas: "it lacks the signature of".

**Cause.** The page passed the signature on as it was, and contracts expect 27 or 28.

**Fix.** The page rewrites a key's last byte. A contract wallet's signature stays as it is, since 0 and 1 may mean something else there.

**Test.** `apps/web/test/where-money-goes.test.ts`.
