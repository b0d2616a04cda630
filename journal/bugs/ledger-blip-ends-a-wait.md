# ledger-blip-ends-a-wait: An outage of three seconds ends a wait of sixty

**State:** fixed

**Found by.** An independent test of the SDK.

**How it showed.** `waitForHandle`, `getTokenBalance` and a first `decrypt` failed after a second, with viem's own errors.

**Cause.** Their reads of the ledger were tried once.

**Fix.** Only a revert is a verdict. After any other error of an endpoint the read is repeated until the time-out, whose `cause` is that error. So a wrong URL now takes the whole time-out to show. `StaleLedgerError` still ends a call, as the manual says.

**Test.** `an endpoint that fails for a while ends no wait` in `sdk/test/endpoint-faults.test.ts`.
