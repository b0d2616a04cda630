# restart-lowers-the-gas-floor: each restart halved a gateway's floor

**State:** fixed

**Found by.** An independent test of the fix of [gateway-gas-drain](gateway-gas-drain.md), which caused it. No release had it.

**How it showed.** A restarted gateway paid for strangers again.

**Cause.** The floor was kept only in memory.

**Fix.** That fix was undone.

**Cost.** gateway-gas-drain is open again.

**Test.** None, since the code is gone.
