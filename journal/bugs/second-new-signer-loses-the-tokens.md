# second-new-signer-loses-the-tokens: a wallet's tokens followed only one change of signer

**State:** fixed

**Found by.** An independent attack on the fixes.

**How it showed.** Two changes with no pay between them left $8,000 behind.

**Cause.** `officers` did not declare the new reader.

**Fix.** It does, if the new signer runs it. Otherwise, and on the page, that waits for its first pay, withdrawal or release.

**Test.** `e2e/clerks/lost_signers.rs`.
