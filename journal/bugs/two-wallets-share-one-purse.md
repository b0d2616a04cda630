# two-wallets-share-one-purse: one signer's wallets had one key for their money

**State:** fixed

**Found by.** An independent attack on the fixes.

**How it showed.** `token withdraw --wallet B` paid B the $8,000 of wallet A.

**Cause.** The reader held the money, and under 0.2.0 followed from the signer's signature alone.

**Fix.** [Each wallet holds its own](../wallets-hold-their-money.md). Before a client moves an earlier reader's tokens, it finds every firm that has credited that key. If one did so for another wallet, nothing moves until the user has seen that, and gives `--shared-key`.
The first fix, in `45467612`, asked only what the key had declared. So a wallet took the tokens of one that had not opened its page yet.

**The limit that stays.** Tokens that 0.2.0 has mixed cannot be told apart. Their signer divides them.

**Test.** `EarlierReaders.t.sol`, `firms/former_keys.rs` on the code of 0.2.0, and the two pairs of wallets on the frozen networks of `45467612`.
