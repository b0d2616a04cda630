# waiting-share-joins-a-zero: a lone worker's share was credited with a line of zero

**State:** fixed

**Found by.** An independent test of the fixes to firms.

**How it showed.** After an itemised payday with no state tax, the state held exactly 5% of one salary.

**Cause.** Any withholding from two workers released all four lines.

**Fix.** The client names the lines in which something waits and which fewer than two payments have. Those go on waiting.

**Cost.** The ledger then shows that of such a line.

**Test.** `e2e/clerks/payees.rs`.
