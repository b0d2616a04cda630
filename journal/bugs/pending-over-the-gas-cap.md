# pending-over-the-gas-cap: a stranger's credits put a worker's pay beyond the relayer's gas

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** 119 worthless pending sums made `applyPending` cost 2.97 million gas, where the relayer and the SDK allow 2 million.

**Cause.** `applyPending` took all that fitted, and a wallet could name any address as the reader that gets its pay.

**Fix.** The owner names at most 32 credits, and clients pick the largest. A reader must sign its consent. See [the decision](../credits-apart.md).

**Test.** `test_payIsSpentWithout…` in `Strangers.t.sol`, and the tests of `pick` in `apps/token/src/credits.rs`.
