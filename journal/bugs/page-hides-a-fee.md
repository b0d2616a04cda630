# page-hides-a-fee: the page called a withdrawal whole although the ERC-20 took a fee

**State:** fixed

**Found by.** An independent test of the clients.

**How it showed.** "$5,000.00 withdrawn", while $4,990 arrived.

**Cause.** It dropped the `fee` that the SDK gives.

**Fix.** It says what arrived.

**Cost.** None.

**Test.** "a withdrawal names the ERC-20's fee", in `apps/web/test/money-once.test.ts`, whose endpoint reports the fee.
