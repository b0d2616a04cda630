# page-denies-recovered-taxes: The page denies a tax authority a recovered worker's taxes

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** With the worker's new address, it said "Nothing of that was disclosed". The command line gave $4,000.

**Cause.** Copies are kept under the address that was hired, and only the command line looked that up.

**Fix.** The page looks it up, also for the part of the year before a move.

**Test.** `apps/web/test/where-money-goes.test.ts`.
