# refresh-ends-gasless-advances: a refresh of the key nodes failed gasless advances

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** Four of six exited 8, "it does not pay for this firm".

**Cause.** The relayer kept open requests in memory, and starts again at each change of key nodes.

**Fix.** It keeps nothing. A firm says whose request a check is, with `requesterOf`, and a token's `finalize` names its owner.

**Cost.** 22,000 gas for a worker's claim of cover, most of it refunded.

**Test.** `e2e/clerks/gasless.rs`.
