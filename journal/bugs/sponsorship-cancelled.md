# sponsorship-cancelled: `sponsorApp` returned normally when its transaction was cancelled

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the pages and the local network, suspected it.

**How it showed.** A review suspected it, and a test showed it: the wallet sent a cancellation in the place of the transaction, and `sponsorApp` returned as if the contract were sponsored. By reading, it did the same after a revert, and `deployApp` called its app not genuine in both cases.

**Cause.** Both waited for any receipt with that nonce, and did not look at it.

**Fix.** They throw `TransactionUnknownError` if another transaction took the place of theirs, and `TransactionFailedError` if it reverted. See [large-blocks-stop-the-pages](large-blocks-stop-the-pages.md).

**Cost.** None.

**Test.** "a sponsorship that is sped up counts, and one that is cancelled does not" in `sdk/test/receipts.test.ts`. No test has a revert.

**Attack.** An independent review read it and ran its test. It found no false success. It did find a sped-up transaction that was called unknown: see [large-blocks-stop-the-pages](large-blocks-stop-the-pages.md).

**Commits.** 2726890, 5c99c27.
