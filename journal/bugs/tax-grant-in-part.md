# tax-grant-in-part: `grant-tax` said "refused", and had disclosed most of the file

**State:** fixed

**Found by.** An independent review of b897c52, which looked at payroll and the contracts.

**How it showed.** A pay landed between the two transactions of a grant for 25 workers. The command said only that the contract refused, and the authority could read the first 24.

**Cause.** The grant had a sending loop of its own, which stopped at the first error.

**Fix.** It is sent like a hire or a pay. After a failure it waits for the batches on their way, and says that some workers may be done and that the same command does the rest. A refusal after a revocation no longer claims that nothing was granted.

**Cost.** None.

**Test.** `a_grant_to_a_tax_authority_that_fails_half_way_says_that_some_is_granted`, which is the first case: it passes.

**Attack.** An independent review read the fix, and it held. The test also passed if nothing was granted, or if nothing failed. It now requires exit 4 with those words, that the first worker can be read, and that the same command does the rest. That was run, and passes.

**Commits.** 4da79d8.
