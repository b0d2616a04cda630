# osaka-gas-cap: by default, 60 workers could not be hired under Ethereum's cap on a transaction's gas

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the faults that the documents admitted.

**How it showed.** On anvil with Osaka's rules, `hire` failed with "intrinsic gas too high".

**Cause.** A batch was 200 workers, which declares over 120 million gas, and the cap is 16.7 million. A grant to a tax authority for 24 workers was over it too, and so was revoking 2,000 figures.

**Fix.** The default batch is the most that fits the cap, which was 25, and is 23 since [dearest-batch](dearest-batch.md). `--batch` still allows 200. A tax grant takes 8 workers at a time, and a revocation 800 figures. A gateway's batch stops at 8 million gas and one more request. Checkpoints could pass the cap: see [checkpoints-over-cap](checkpoints-over-cap.md).

**Cost.** A later payment takes about 250,000 gas in a batch of 25, and 246,000 in one of 200. A large file takes eight times as many transactions, a tax grant three times and a revocation two and a half. The time was not measured.

**Test.** `a_firm_of_sixty_needs_no_option…` in `e2e/anvil.rs`, and `theLargestRevocationFits…` and `aTaxGrantForWorkersWhoArePaidDaily…` in `Gas.t.sol`. The first case, a script, now hires and pays all 60. Replaced tests: `the_gas_formulas_cover_the_largest_batch…` and its helper ask for `--batch 200`.

**Attack.** An independent review read the formulas and the replaced tests, which still reach the largest batch, and ran the test on anvil.

**Commits.** ba41e56.
