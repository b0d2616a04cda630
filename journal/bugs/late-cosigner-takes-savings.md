# late-cosigner-takes-savings: a wallet's next signer took a former one's own savings

**State:** fixed

**Found by.** An independent attack on the fixes. No release had it.

**How it showed.** The next signer's first visit came after a deposit, and took $8,000.

**Cause.** One declaration served both for a key that the page derives, and for a signer's own. No contract can see when a signer leaves a wallet.

**Fix.** Only a derived key follows the wallet. A signer's own key agrees to one heir, the spare that it names. A derived key that serves several wallets is fetched only on request.

**Cost.** What a signer has collected on the command line no longer goes to the next signer.

**Test.** `test_aSignersOwnTokens…` in `Recovery.t.sol`.
