# stale-balance-raises-the-gas-floor: a stale endpoint raised a gateway's floor to its whole balance

**State:** fixed

**Found by.** An independent test of the fix of [gateway-gas-drain](gateway-gas-drain.md), which caused it. No release had it.

**How it showed.** After 90 s of a stale backend, reads without a quota were refused with 95% of the balance left, and stayed so.

**Cause.** Each rise of the balance that was read counted as a top-up.

**Fix.** That fix was undone.

**Cost.** gateway-gas-drain is open again.

**Test.** None, since the code is gone.
