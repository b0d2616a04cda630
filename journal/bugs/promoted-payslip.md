# promoted-payslip: a payslip that was paid for late waited behind all other requests
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the operators, suspected it from the code.

**How it showed.** In the engine, a marked payment was best effort, and its worker asked for it. A later program paid for it. It then took 30 s, behind 1,000 other requests, although docs/quotas.md ranks a covered value that is marked and asked for first.

**Cause.** `promote` took no marks. And key nodes say only once that they wait: that demand was dropped if the program was on disk, and was noted as dealt with, to no effect, if it was in memory.

**Fix.** A promoted program's marks count, and demand is not noted for best effort. The engine names the handles that it promoted, and the subscriptions give their demand again, as for a new block.

**Cost.** A look-up in each class's subscriptions for each promoted operation; unmeasured.

**Test.** `a_payslip_that_was_best_effort_ranks_as_one_once_it_is_paid_for` failed before the fix, when it could not yet give the demand again, and passes with it.

**Attack.** An independent review added `a_read_that_waits_for_best_effort_work_goes_ahead_once_that_is_paid_for`, on real processes. It passes, and fails without the coordinator's line. By reading, a read that key nodes took in as best effort, because its contract then had no quota at all, is no demand even after the promotion. Its value is then computed as ordinary covered work.

**Commits.** 62c5b3e.
