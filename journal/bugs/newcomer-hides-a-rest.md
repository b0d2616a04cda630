# newcomer-hides-a-rest: a tax year ended although a worker was still owed pay for it

**State:** fixed

**Found by.** An independent review of the fix of [year-inside-run](year-inside-run.md).

**How it showed.** December's run was abandoned with one worker unpaid, and somebody who was not in its file was then paid for the open period. `payroll year` exited 0. A year cannot be taken back, so that worker's December could be booked only in the next one.
No line of promises.md names this guard, but pages.md said that the command "refuses until its rest is paid", as the fix of [year-inside-run](year-inside-run.md). That sentence had been weakened to match, and is now restored.

**Cause.** The ledger knows only the size of a file. The command counted whoever the period had paid since, and took them for the rest.

**Fix.** A rest counts as paid only if its period has also paid everyone who was ever hired. Otherwise the command says that it cannot tell, names one such worker, and asks for the rest or for `--despite-run`.

At first only the command made this check. If a second clerk abandoned a run after the command had read the runs, the year ended with that rest unpaid, and the command exited 0. Now the command refuses a run that the final state shows as unfinished, with the contract's own error and exit code 4. And `startYear` names the latest run that was checked, as a new run does, and reverts with `RunSuperseded` if a later one has begun.

**Cost.** A firm that abandoned a run will mostly need `--despite-run` for it at the year's end, even though the rest was paid: a later hire, an earlier dismissal or a file for part of the staff is enough. The command reads the list of workers for each such run. Not measured.
`startYear` has a second argument, so the ABI changed. Payroll grew by 42 bytes to 24,553, of the 24,576 allowed, and the largest mutant has 24,569. A `payroll year` that a new run overtakes must be run again.

**Test.** `a_newcomers_pay_does_not_let_the_year_end_before_a_rest_is_paid` in `e2e/runs.rs` is the first case. It failed before the fix. The model of `payroll-under-faults` has the wider refusal, and its workload is unchanged. A short run of it without faults met that refusal once, and kept every promise.
`a_year_does_not_end_over_a_run_that_another_clerk_abandons_meanwhile` shows the race, and was expected to fail until it was cured. It now also asserts the refusal's code and words. `a_year_does_not_end_over_a_run_that_another_clerk_begins_and_abandons_meanwhile` and `test_aYearDoesNotEndOverARunThatWasNotChecked` show the contract's half. Older tests that call `startYear` only gained the argument.

**Attack.** An independent review showed and fixed it.

A second review attacked it on a real network.

- It showed the race above, which is older than this fix, by holding the command up while another abandoned the run. The test replays the earlier reading instead, so that it depends on no timing.
- No employer is stuck. With an earlier dismissal, `--despite-run` ended the year, and the next year did not ask for it again. Paying the rest once more, as the refusal advises, was refused and paid nobody twice.
- But for such a firm the refusal is only a reminder. Before and after the rest was paid it differed only in its count, and both times it named the dismissed worker, not the one who was owed. To be sure, give the run's file with `--rest-of` before overriding it. The plain refusal, by the count, still comes first.
- By reading, the page cannot start a year, so it cannot disagree.

The model's rule is the client's, and that of pages.md (read). It is stricter about a year that ends, and excuses one more refusal: that of a firm whose rest is paid, but whose period left out somebody else. That is the cost above. Nothing else in the model changed.

A third review attacked the cure of the race, and it held.

- On a real network it froze `payroll year` 16 times, up to 0.3 s after its start, while another clerk began a run, with gaps between the runs' numbers. Eight of those runs were abandoned, and no year ended over one. In five of the eight the year had ended before the run began. In the other three the command refused by the count (twice) or exited 6, and the year stayed.
- The other eight runs were paid in full. Two overtook the command after its check, and it exited 4 with "has begun meanwhile". That is the cost above. The next `payroll year` succeeded.
- Two commands at once, in a firm with no run, both succeeded and ended one year.
- By reading, the checked run comes from the final state, so no reorganization can give its number to another run, and a stale reading can only refuse. Only the latest run can be unfinished, and an abandoned one is never paid again. No other caller of `startYear` lacks the argument.
- The ported tests were read, not run again, and are as strict as before. Each call names the latest run, so every expected revert keeps its cause. The race's test keeps its assertion and adds one.

[promises.md](../checks-of-the-first-release.md#payroll-under-faults) has the run of `payroll-under-faults` with this cure, on seed 57200, which passed.

**Commits.** e866d49, 149a691.
