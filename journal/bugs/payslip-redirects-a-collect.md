# payslip-redirects-a-collect: a wallet's second signer got the pay that the first was collecting

**State:** fixed

**Found by.** An independent test of the clients.

**How it showed.** The second signer opened a payslip while the first one's `collect` was on its way. It got the $2,600, and `collect` exited 4.

**Cause.** A signer becomes the wallet's reader by reading, and `collect` named no recipient.

**Fix.** `collect` and `recoverTokens` name theirs, and the contract refuses another. A draft that moved a reader's tokens along with each change of reader had the same fault, and was taken out.

**Cost.** Both calls have another signature.

**Test.** `test_aWalletsPayGoesOnlyToTheSigner…` in `Recovery.t.sol`.
