# recovery-use-makes-a-wallets-money-private: a wallet's tokens went to its new signer's own key

**State:** fixed

**Found by.** An independent attack on the fixes. No release had it.

**How it showed.** After `recovery use`, the signer after that one had $0 of $2,800.

**Cause.** The command line named the signer's own key, and a wallet's tokens follow whatever reader is named.

**Fix.** If the present reader holds the wallet's tokens, the command line names the derived key and declares it, as the page does.

**Test.** `e2e/clerks/wallets.rs`.
