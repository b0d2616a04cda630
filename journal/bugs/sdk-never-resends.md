# sdk-never-resends: The SDK does not send a dropped transaction again

**State:** fixed

**Found by.** An independent check of a record against the promises.

**How it showed.** After a lone ledger lost its pool, `moveTokens` sat idle for three minutes.

**Cause.** It kept no signed bytes, and only looked for a receipt.

**Fix.** A local account's transaction is sent again every 3 s until it is in a block. A wallet keeps its own bytes, so that stays its job.

**Test.** `a transaction that the ledger dropped is sent again` in `sdk/test/endpoint-faults.test.ts`.
