# asset-that-returns-false: an ERC-20 that pays and returns false could be deposited and never withdrawn

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** Every withdrawal of such an asset reverted.

**Cause.** The token went by the returned value alone.

**Fix.** A false answer is accepted if the token's own balance has changed by exactly the amount, in both directions.

**Test.** `test_anAssetThatReturnsFalse…` in `Token.t.sol`.
