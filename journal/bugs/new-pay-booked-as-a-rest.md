# new-pay-booked-as-a-rest: after a period was abandoned twice, what a clerk called new pay used up a worker's rest

**State:** fixed

**Found by.** Not recorded.

**How it showed.** Run 1 and its rest, run 2, were both abandoned. The clerk paid a worker whom neither had paid, with `--despite-run 2`, which says "this is new pay". The command exited 0, but had paid for the old period. The rest was then refused, since "nobody is paid twice for a period", and the worker was one salary short. With others in the file, the rest would have left that worker out.

**Cause.** The period stayed open until `--despite-run` named all its abandoned runs. Naming only some changed nothing, and nothing said so.

**Fix.** Naming any abandoned run of the open period asks for a new one. Whoever was last paid by another of them is still named until that run is given too. The page has no such option.

**Cost.** None.

**Test.** `new_pay_is_not_taken_for_the_rest_of_a_period_that_was_abandoned_twice` in `e2e/runs.rs` is the first case. It failed before the fix, and passes. The model of `payroll-under-faults` has the same rule, and its workload is unchanged.

**Attack.** An independent tester reran the case on three replicas. The new pay got a period of its own, a repeat paid nobody, and a worker whom the other abandoned run had paid was named. The rest then paid both who were owed it, and the treasury was right.
The model's rule equals the command line's, and equals the old one for a period that was abandoned once. By reading, the workload has no other, so only the test above holds this rule.

**Commits.** 52c035e.
