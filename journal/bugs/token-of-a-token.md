# token-of-a-token: a confidential token passed for an ERC-20

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** `token create` took the network's token as its asset, and a firm that adopted the result could never hold money.

**Cause.** The token asked its asset only for `decimals`.

**Fix.** It asks for `balanceOf` too.

**Test.** `test_aTokenIsNoAsset` in `Token.t.sol`.
