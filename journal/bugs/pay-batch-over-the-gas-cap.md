# pay-batch-over-the-gas-cap: some pay runs never fitted Ethereum's cap on gas

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** The year's first pay of 32 workers who repay in instalments was refused each time.

**Cause.** Such a payment takes up to 578,000 gas, and a batch allowed 480,000.

**Fix.** A step has at most 25 such workers, at 600,000 gas each. It goes by who has a limit, and not by who owes: a debt can begin between a proposal and its approval, and both officers must get the same steps.

**Cost.** Up to 28% more transactions for those files.

**Test.** `Batches.t.sol` holds the dearest case, and `e2e/clerks/advances.rs` the size.
