# large-blocks-stop-the-pages: one stranger's large transactions made pays and advances on the pages fail

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the pages and the local network.

**How it showed.** An account sent 5.4 MB of zeros in each block. A pay and two advances ended with "It is not known whether this went through (HTTP response body exceeded the size limit.)".

**Cause.** To notice that a wallet has replaced a transaction, viem fetches every new block whole, and it refuses a large reply.

**Fix.** The pages, `deployApp` and `sponsorApp` wait with `waitForReceipt` (`sdk/src/receipts.ts`). It watches the sender's nonce, and fetches a block only if another transaction has used that. The same call at a higher price still counts as the transaction.

**Cost.** If a wallet replaces a transaction and a block that must be searched is too large to fetch, the outcome is reported as unknown.

**Test.** `apps/web/test/large-blocks.test.ts`, which is the first case, and passes. `sdk/test/receipts.test.ts` has the replaced transactions.

**Attack.** An independent review found a bug that the fix had brought. A replacement was looked for in old state, which a ledger keeps for 14 blocks. So a waiter that slept longer, as a hidden tab does, called a sped-up transaction unknown. Where the state is gone, it now looks in the blocks themselves, up to 256 back. "a transaction that was sped up is found after the ledger has dropped the state of that time" fails without that.
A second independent review ran the tests of receipts and of large blocks, and only read that repair. It found no way to a wrong receipt, since a replacement must have the sender, the nonce and the call. A search that has begun can outlast the wait's time-out by the calls for those 256 blocks.
A stranger's logs were another form of the root: see [treasury-denied](treasury-denied.md). Since `ledgerTransport` now takes large replies, the first case no longer shows that no block is fetched, and "no block is fetched whole while a transaction is pending" does.
By reading, 200,000 requests within 2,000 blocks make the worker's list of readers fail with an error. [The pages' limits](../../docs/pages.md#limits) already say that it needs an indexer at that size.

**Commits.** 2726890, 5c99c27.
