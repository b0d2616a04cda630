# collected-zero-after-reload: A repeated collection says "$0.00 collected"

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** After a reload in the middle of collecting, a second press gave a green "$0.00 collected.", though $3,140 had arrived.

**Cause.** The card printed what that call had moved.

**Fix.** It says that the pay had been collected already, and where it went.

**Test.** `apps/web/test/where-money-goes.test.ts`.
