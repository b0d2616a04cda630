# new-signer-loses-the-employers-money: a wallet employer's tokens stayed with a removed signer

**State:** partly fixed

**Found by.** An independent test of the pages.

**How it showed.** After $30,000 was taken back and the signer replaced, the page showed $0.00.

**Cause.** The reader holds a wallet's tokens, and follows from one signer's signature.

**Fix.** Before a pay, a withdrawal or a release, the page's reader tells the firm that its tokens are the wallet's. The step that changes the reader then moves the balance and 60 credits, and the client any more. Moving all of it afterwards was tried first, and the page showed $0.00 meanwhile. Moving them unasked would let a firm rob anyone whom it names as its reader. One signer has one reader for all its wallets, so the token gives no employer a key that has named two parties.

**Cost.** One transaction with no prompt, once for each reader.

**Still open.** The command line credits the signer's own key, whose tokens are not all the wallet's, so they stay and `officers` says so. So do those of a reader that has only been used with 0.2.0.

**Test.** `Purses.t.sol` and `apps/web/test/where-money-goes.test.ts`.
