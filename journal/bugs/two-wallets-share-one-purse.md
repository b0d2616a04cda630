# two-wallets-share-one-purse: one signer's wallets had one key for their money

**State:** partly fixed

**Found by.** An independent attack on the fixes.

**How it showed.** `token withdraw --wallet B` paid B the $8,000 of wallet A.

**Cause.** The reader followed from the signer's signature alone.

**Fix.** A contract wallet's reader follows from its address too. The message is the same, so one signature also gives the reader of 0.2.0, which is used wherever a firm still names it. The pages offer to replace that one. `token` commands refuse it once it has told a firm that it holds another wallet's tokens, and `--shared-key` reaches those.

**Cost.** Tokens that 0.2.0 has mixed cannot be told apart. The token knows that they are mixed only once each firm has paid, or opened its page. Until then both fronts can only say that they may be.

**Still open.** If one wallet replaces a shared reader of 0.2.0 before the other has declared it, it takes the tokens of both.

**Test.** `e2e/clerks/wallets.rs`, and the tests of `message.rs`.

**What was weighed.** A second message for the new reader would cost every old firm a second prompt. Replacing old readers unasked would take one wallet's tokens along with another's.
