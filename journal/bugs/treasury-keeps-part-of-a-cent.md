# treasury-keeps-part-of-a-cent: a part of a cent could not be withdrawn

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** $0.009999 stayed in an emptied treasury.

**Cause.** Deposits are in micro-dollars, and withdrawals were in cents.

**Fix.** `withdraw` and the page take six decimals, and always send `withdrawMicros`, so that the call shows nothing of the amount. Whole cents keep their idempotency keys. The call in cents stays for approvals that were signed before a release of code.

**Cost.** None.

**Test.** `e2e/clerks/payees.rs`.
