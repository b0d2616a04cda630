# sdk-differs-in-small-ways: the SDK threw others' errors, and asked for no token's quota

**State:** fixed

**Found by.** An independent test of the SDK, as a lead.

**How it showed.** A contract wallet's signature ended a read with "expected valid s", an unfit asset gave viem's error, and a token from `createToken` had no quota.

**Cause.** Each case was left out.

**Fix.** They give `RequestRejectedError` and `TokenRefusedError`, and `createToken` asks the registrar. `deployApp` still passes on viem's error, which has the constructor's reason.

**Cost.** None.

**Test.** `sdk/test/token-guards.test.ts`.
