# gas-floor-stops-gasless-workers: a worker without gas could not withdraw once gateways were at their floor

**State:** fixed

**Found by.** An independent test of the fix of [gateway-gas-drain](gateway-gas-drain.md), which caused it. No release had it.

**How it showed.** Reads with a quota alone brought the balance to the floor. A relayed withdrawal of a token without a quota then exited 8, while `status` was green.

**Cause.** The floor went by the balance, whoever had spent it, and such a worker cannot submit its own request.

**Fix.** That fix was undone.

**Cost.** gateway-gas-drain is open again.

**Test.** None, since the code is gone.
