# large-blocks-stop-the-pages: one stranger's large transactions made pays and advances on the pages fail

**State:** fixed

**How it showed.** An account sent 5.4 MB of zeros in each block. A pay and two advances ended with "It is not known whether this went through (HTTP response body exceeded the size limit.)".

**Cause.** To notice that a wallet has replaced a transaction, viem fetches every new block whole, and it refuses a large reply.

**Fix.** The pages, `deployApp` and `sponsorApp` wait with `waitForReceipt` (`sdk/src/receipts.ts`). It watches the sender's nonce, and fetches a block only if another transaction has used that. The same call at a higher price still counts as the transaction.

**Cost.** If a wallet replaces a transaction and that very block is too large to fetch, the outcome is reported as unknown.

**Test.** `web/test/large-blocks.test.ts`, which is the first case, and passes. `sdk/test/receipts.test.ts` has the replaced transactions.

**Attack.** Not yet attacked.
