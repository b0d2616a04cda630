# old-viem-reads-latest: With an older viem, the SDK reads the newest block for the final one

**State:** fixed

**Found by.** An independent test of the SDK.

**How it showed.** With viem 2.40, `moveTokens` called a payment done that a reorganization then dropped.

**Cause.** viem takes `blockHash` in `call` and `getCode` only from 2.50. Older versions ignore it, and ask for `latest`. The SDK accepted them, and was tested with a newer one alone.

**Fix.** The SDK needs viem 2.50.3, the first such version that could be installed. An application with an older one has to update it.

**Test.** `sdk/test/oldest-viem.test.ts` checks which block a read names, and runs the token's tests, on the oldest version that the package accepts.
