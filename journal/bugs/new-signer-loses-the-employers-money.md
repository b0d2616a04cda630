# new-signer-loses-the-employers-money: a wallet employer's tokens stayed with a removed signer

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** After $30,000 was taken back and the signer replaced, the page showed $0.00.

**Cause.** The reader held a wallet's tokens, and followed from one signer's signature, or was that signer's own key.

**Fix.** [The wallet holds them](../wallets-hold-their-money.md). From the release on, a firm pays the wallet wherever it would have paid an earlier reader.
The first fix, in `45467612`, had each reader declare itself and handed its tokens to the next. That left out a signer's own key, and every reader that was lost before it could agree.

**The limit that stays.** What 0.2.0 paid to a signer's own key stays with that key, which can send it on. A firm named its reader without that key's consent, so a rule that moved it would let any firm empty any key.

**Test.** `test_whatWasOnItsWayToAReader…` in `EarlierReaders.t.sol`, and `e2e/clerks/lost_signers.rs`.
