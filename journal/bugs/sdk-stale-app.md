# sdk-stale-app: behind a stale backend the SDK called a genuine application false

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the faults that the documents admitted.

**How it showed.** An app was final, and a call to the registry reached a backend that had stopped before it was created. `verifyApp` threw "was not created from the expected code".

**Cause.** The SDK read the block `latest`, which a stale backend takes for its own.

**Fix.** `readLasting` takes a yes from any backend, and asks again of the newest block, by its hash, before it says no. It serves `verifyApp`, `verifyHolding`, the check of a granted list, the check that a contract exists, and the network's key. Quotas can change both ways, and are always read at the newest block.

**Cost.** Two more calls for a no, and one more for a quota.

**Test.** "a stale backend does not make a genuine app seem false" in `sdk/test/trust.test.ts`, which is the first case, and passes. The other callers have no test with a stale backend.

**Attack.** An independent review only read `readLasting`, and found no hole: a no is given only for the newest block that the connection has seen.

**Commits.** 2ec2c65.
