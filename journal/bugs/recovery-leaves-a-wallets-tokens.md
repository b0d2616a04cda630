# recovery-leaves-a-wallets-tokens: a contract wallet's recovery brought back none of its tokens

**State:** fixed

**Found by.** An independent test of the clients.

**How it showed.** The spare got $0 of $2,700.

**Cause.** Only the hired address handed tokens over, and a wallet's are held by its reader.

**Fix.** That of [recovery-leaves-tokens](recovery-leaves-tokens.md), with its cost.

**Test.** `test_aWalletsTokensFollowIt…` in `Recovery.t.sol`.
