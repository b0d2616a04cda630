# sdk-submits-one-of-several-reads: the SDK submitted only one of its reads at a time, and gave up on the others

**State:** fixed

**Found by.** An independent test of the fix of [gateway-gas-drain](gateway-gas-drain.md), which caused it. No release had it.

**How it showed.** Three of four reads at once timed out at a gateway that would not pay.

**Cause.** Their transactions took the same nonce, and each read tried only once.

**Fix.** That fix was undone.

**Cost.** gateway-gas-drain is open again.

**Test.** None, since the code is gone.
