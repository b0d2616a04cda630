# new-signer-loses-the-employers-money: a wallet employer's tokens stayed with a removed signer

**State:** partly fixed

**Found by.** An independent test of the pages.

**How it showed.** After $30,000 was taken back and the signer replaced, the page showed $0.00.

**Cause.** The reader holds a wallet's tokens, and follows from one signer's signature.

**Fix.** Before a pay, a withdrawal or a release, the page's reader tells the firm that its tokens are the wallet's. The step that changes the reader then moves the balance and 60 credits, and the client any more. Moving all of it afterwards was tried first, and the page showed $0.00 meanwhile. Moving them unasked would let a firm rob anyone whom it names as its reader. One signer has one reader for all its wallets, so the token gives no employer a key that has named two parties.

**Cost.** One transaction with no prompt, once for each reader.

**The command line** made the signer's own key the reader, whose tokens are not all the wallet's. It now derives the same reader as the page, and its `token` commands spend from that with `--wallet`. Taking back only what the firm had credited a signer was weighed: it would miss whatever a spend had merged, and take back a signer's own pay.

**Still open.** A firm of 0.2.0 whose reader is a signer's own key changes over only with `consent` and `officers`. That signer keeps what it has, as 0.2.0 promised: nothing tells it from its own tokens, and `officers` warns of that. Nor do tokens follow from a page's reader whose signer was lost before it could agree. No contract can move either: a firm names its reader without that key's consent, so the same rule would let any firm empty any key. While the key exists, it can send the tokens on.

**Test.** `Purses.t.sol`, `e2e/clerks/lost_signers.rs` and `apps/web/test/where-money-goes.test.ts`. What stays is `test_expectedToFail_whatASignersOwnKeyGot…` in `KnownIssues.t.sol`.
