# sample-account-as-payee: A sample account is taken as a payee

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** "The payees are changed", to an address whose key anyone can get.

**Cause.** Each form had its own copy of that check, and the payees had none.

**Fix.** `parsePayees` refuses one, when a firm is created, takes a token or changes its payees.

**Test.** `apps/web/test/where-money-goes.test.ts`.
