# dropped-own-request-is-not-resent: the SDK did not submit its own request again after a reorganization

**State:** fixed

**Found by.** An independent test of the fix of [gateway-gas-drain](gateway-gas-drain.md), which caused it. No release had it.

**How it showed.** After a reorganization had dropped the request, the SDK never sent it again.

**Cause.** It tried only once, and stopped watching at the first receipt.

**Fix.** That fix was undone.

**Cost.** gateway-gas-drain is open again.

**Test.** None, since the code is gone.
