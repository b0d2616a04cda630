# later-fee-is-not-told: a withdrawal did not tell of a fee that the ERC-20 had begun to take

**State:** fixed

**Found by.** An independent test of the clients.

**How it showed.** `token withdraw` said that $5,000 went to a recipient who got $4,990.

**Cause.** Only deposits measured what arrived.

**Fix.** The token measures the recipient's balance too, and records any shortfall under the spend's key. The command line reports what arrived and the fee, and `moveTokens` gives `fee`. Refusing the withdrawal would lock all the money in.

**Test.** `test_aFeeThatBeginsAfterTheDeposit…` in `Token.t.sol`.
