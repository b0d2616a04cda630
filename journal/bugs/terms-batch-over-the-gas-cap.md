# terms-batch-over-the-gas-cap: new terms for 32 debtors never fitted Ethereum's cap on gas

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** `payroll terms` was refused each time.

**Cause.** A new salary and limit under a debt take up to 514,000 gas, and a batch allowed 480,000.

**Fix.** That of [pay-batch-over-the-gas-cap](pay-batch-over-the-gas-cap.md), for files that set limits.

**Test.** `Batches.t.sol`, and `e2e/clerks/advances.rs`.
