# grant-denied-to-employer: `grant-auditor` and `grant-tax` told the employer that it may not read its own sums

**State:** fixed

**Found by.** An independent tester of the clients, by reading. It was then shown on real processes.

**How it showed.** Both exited 4 with "the access list does not let this account read these handles": `grant-auditor` when a reorganization replaced the run's batch, and `grant-tax` when a pay landed just after it had prepared the sums.

**Cause.** They read the handles once, and took a denial of those for a refusal of the grant.

**Fix.** They read again after a denial, as the employer's other reads do. `grant-tax` first prepares the new sums. A pay that lands after the sums were opened is still refused by the contract, which says so.

**Cost.** One more transaction for each batch of a tax grant that a pay overtakes.

**Test.** `an_auditors_grant_is_not_denied_for_totals_that_a_reorganization_replaced` and `a_tax_grant_is_not_denied_for_a_pay_that_lands_after_it_was_prepared`, in `e2e/repeats.rs`. Both failed before the fix.

**Attack.** An independent tester raced six tax grants and four auditor's grants against pay runs, on real processes. None was denied. Six succeeded, and the reader saw the right sums. The contract refused four tax grants, and said that a payment had changed the figures.
A tax grant for a year or a worker without pay is refused and sends nothing. No reorganization was tried, and no race was forced to the moment of the denial.

**Commits.** 2e44937.
