# internal-error-is-taken-for-a-revert: the SDK took an endpoint's internal error for a revert

**State:** fixed

**Found by.** An independent test of the SDK, as a lead.

**How it showed.** During an outage the SDK took the token for one of 0.2.0, and failed. It would also have missed a fee.

**Cause.** viem gives code -32603 the class of a revert.

**Fix.** The SDK's one test of a revert serves there too.

**Cost.** None.

**Test.** "an endpoint's internal error is not taken for code that lacks a view", in `sdk/test/endpoint-faults.test.ts`.
