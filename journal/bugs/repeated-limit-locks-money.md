# repeated-limit-locks-money: a repeated `limit` set the limit aside twice

**State:** fixed

**Found by.** An independent check of clients' records.

**How it showed.** After a draw of $1, `set_aside` went from $2,000 to $4,000, and a funded payday was refused.

**Cause.** The contract cannot compare two limits, so under a debt it set their sum aside.

**Fix.** The client then has the sum replaced by the larger limit. See [reserves under a debt](../reserves-under-a-debt.md).

**Cost.** Four transactions for each debtor whose limit is set, one more for every 32 of them, and a prompt on the page for that one.

**Test.** `e2e/clerks/debtors.rs` and `Reserves.t.sol`.
