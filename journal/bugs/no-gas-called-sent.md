# no-gas-called-sent: A transaction that was refused for want of gas is called sent

**State:** fixed

**Found by.** An independent test of the SDK.

**How it showed.** `moveTokens` said that the transaction was sent, might yet take effect and should be repeated. The account's nonce was 0.

**Cause.** Every failure of a send but the user's refusal counted as an unknown outcome.

**Fix.** If the ledger finds the funds too small even without a tip, the call ends with `NoGasError`. A movement of which an earlier step was sent still ends as unknown.

**Test.** `an account without gas is told so` in `sdk/test/endpoint-faults.test.ts`.
