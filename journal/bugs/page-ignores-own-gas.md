# page-ignores-own-gas: A worker with some gas cannot collect while the relayer is down

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** She had the price of 3.9 million gas, and was told "you have no gas".

**Cause.** Below the price of 4 million gas the page chose the relayer, and never anything else.

**Fix.** If the relayer is silent or turns a call down, and the wallet can pay for it, the wallet sends that very call. It counts once, even if the relayer sends it too.

**Test.** `apps/web/test/where-money-goes.test.ts`.
