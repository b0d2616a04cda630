# stranger-stalls-payday: deposits of $0 stopped a firm's payday

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** After 20,000 wraps of $0 to a firm, `pay` and `treasury` timed out.

**Cause.** Each wrap added to one encrypted sum, and the treasury was then built on that chain.

**Fix.** A wrap's amount is public, so wraps now add up in the clear and take no operation. Any number of them costs the firm two. A secret transfer is computed before it can be finalized, and a firm takes at most 32 in a call. See [the decision](../credits-apart.md).

**Test.** `test_anyNumberOfWraps…` and `test_aFirmTakesTransfersInParts` in `Strangers.t.sol`.
