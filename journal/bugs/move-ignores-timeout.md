# move-ignores-timeout: `moveTokens` runs past its `timeoutMs`

**State:** fixed

**Found by.** An independent test of the SDK.

**How it showed.** A call that was given 2 s took 9, and over 45 once the ledger froze.

**Cause.** Its waits for a relayer, a receipt and finality were counted as time in the wallet, for which the clock stands still.

**Fix.** A `timeoutMs` that was given counts them. The default still does not, so that it suits a chain with slow finality.

**Test.** `a movement ends by its time-out while the ledger stands still` in `sdk/test/endpoint-faults.test.ts`.
