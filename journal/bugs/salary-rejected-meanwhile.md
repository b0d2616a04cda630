# salary-rejected-meanwhile: a salary that was rejected between a run's check and its pay was paid as $0 for ever

**State:** fixed

**Found by.** An independent review of [pay-file-left-open](pay-file-left-open.md). It was found twice, and the other finder is not recorded.

**How it showed.** A pay had passed its checks, on the command line or on the page. Another program then set a salary that the network rejects, and did not stay to see it. The run paid $0 and said that it was done. No later run looked at that salary either. That breaks Y24.

**Cause.** Both clients looked only before a pay, and took a salary for checked once its worker had been paid after it was set.

**Fix.** Each `Paid` event names the block that set the salary which it paid. Both clients judge that salary when a run is final, confirmed or abandoned, and when a later run pays the rest of its period. They name the worker and the run, as they do for a bonus.
A salary counts as checked only if a run ended between the block that set it and an earlier pay of its worker, since the check for that pay came later still. So the next run finds it too, and pays nobody until it is set again. A program that pays without any check could still hide a rejected salary from later runs. [That inference is gone now](dropped-abandonment-counts-as-checked.md).

Two first fixes judged the salary that a worker has after the run. The review showed that this misses one that was paid as zero and set again since. The state at the batch would tell, but the ledger keeps state for only 8 final blocks. A search of the logs could span months, and a stranger could make it too dear.

**Cost.** A format changes: `Paid` has a new field, so the contract's code is another, and the clients do not take a firm with the old code for genuine. A payment reads one more slot and logs one more word, about 2,400 gas. The contract has 11 bytes of room left, and had 23.
Each salary is verified before two runs, and not one. A pay reads the list of runs once more, and the logs of each of its blocks. Time was not measured.

**Test.** In `e2e/files.rs`: `a_salary_that_is_rejected_while_its_run_is_sent_is_named_and_not_paid_as_zero_again` is the first case, and `a_salary_that_was_paid_as_zero_is_named_although_it_was_set_again_since` the review's. `of_the_salaries_that_are_set_around_a_batch_only_the_one_that_it_paid_counts` abandons a run and pays its rest. In `apps/web/test/periods.test.ts`: "a salary that is rejected while its batch waits…" and "a salary that was paid as zero is named…". All five fail on the code before the fix.
Replaced: `test_aBatchOfOneCostsLittleMoreThanItsPayment` allows 2,000 more gas, since that batch now takes 844,357 and the limit was 843,000. The contract tests' `Firm.sol` and `testing/payroll-under-faults/ledger.py` have the event's new form.

**Attack.** An independent tester reran the case on three replicas, on the command line and on the page. It also killed the sender, dismissed and rehired the worker, abandoned the run and paid its rest. The worker and the run were named each time, and the treasury was right.
One attack broke the fix, 2 times of 2. A rejected salary outlasted a run of other workers, the page's check saw its correction in the newest block, and a reorganization dropped that correction. That run named the salary. But it then counted as checked, so later runs of both clients paid $0 and said that they were done. That is fixed: [dropped-correction-counts-as-checked](dropped-correction-counts-as-checked.md).
The tester also checked the replaced tests. The batch of one takes 844,357 gas, so its limit rose by less than the fix costs. The same number bounds a later batch, which takes 631,372 and whose limit rose to 655,000 without need. That one is back at 653,000. The event's new form changes no check.
One run of `payroll-under-faults`, with seed 59500, failed. Its checker took a late batch for that of a killed command with another file, whose bonus was not the one paid. With that batch held against its run's own file, the same record keeps every promise. That is [checker-blames-a-killed-rival-file](checker-blames-a-killed-rival-file.md).

**Commits.** 52c035e.
