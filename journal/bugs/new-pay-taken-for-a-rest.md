# new-pay-taken-for-a-rest: a clerk who asked for new pay was told "done" by a run that paid an old period

**State:** fixed

**Found by.** Not recorded.

**How it showed.** After run 1 was abandoned, one clerk paid a file of the unpaid workers as run 2, which stays in run 1's period. Another gave the same file and number with `--despite-run 1`, which asks for new pay. That exited 0, and paid nobody.

**Cause.** It is a form of [other-periods-run](other-periods-run.md) that its fix missed. A batch asks for a new period by naming its own run. The contract looked up the period of the run that was named, so that comparison always held. The command line noticed a rest only if it had left somebody out.

**Fix.** The contract takes a run's own number to mean a new period in later batches too. The command line refuses to go on with a rest if its options name no rest, and would not have chosen that period. The page already compared the period afterwards.

**Cost.** Payroll's code grows by 39 bytes, so a firm needs a new deployment. The gas of one comparison was not measured.

**Test.** `test_aRestDoesNotGoOnAsANewPeriod` in `PayFiles.t.sol`, and `new_pay_is_not_taken_for_done_by_a_rest_that_left_nobody_out` in `e2e/runs.rs`, which is the first case. Both failed before the fix. The model of `payroll-under-faults` has the rule. One short run of it, with two clerks and no faults, kept every promise.

**Attack.** An independent review read the contract's change, with and without names, and it held. Its [search of short histories](rest-of-another-run.md) broke the command line's: it noticed new pay only by `--despite-run`. If the run paid the rest of a period before the latest, a clerk who needed no option to ask for new pay was still told "done".
The client now works out which period the options would have chosen, by the rule that begins a run. `new_pay_is_not_taken_for_done_by_the_rest_of_a_period_before_the_latest` in `e2e/runs.rs` failed before that.
The model's rule excused nothing that it should not, since it cannot apply to the command that began the run. It now has the wider rule, of which the same is true.
A second independent review read that rule and the model's, and both held. It ran [another form](rest-of-another-run.md), in which `--rest` confirmed the wrong one of two rests.
A command that says nothing of its period still confirms a run that paid its whole file, under its number, for a new period. What it then reports is true.

**Commits.** 8f98b30, e1fb597.
