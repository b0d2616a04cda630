# second-new-signer-loses-the-tokens: a wallet's tokens followed only one change of signer

**State:** fixed

**Found by.** An independent attack on the fixes.

**How it showed.** Two changes with no pay between them left $8,000 behind.

**Cause.** `officers` did not declare the new reader.

**Fix.** It does, and the page does as soon as it opens the books with a reader that holds tokens. Only a reader can declare itself, so no signer may hand the tokens to another's. Leaving them with the old reader meanwhile would leave them to a removed signer.

**Cost.** The page may ask for that reader's gas when it opens.

**Test.** `e2e/clerks/lost_signers.rs`, `firms/former_keys.rs` and `apps/web/test/multisig.test.ts`.
