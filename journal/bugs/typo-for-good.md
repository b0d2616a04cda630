# typo-for-good: one mistyped number ended a firm's pay runs or tax years

**State:** fixed

**Found by.** An independent review of b897c52, which looked at payroll and the contracts.

**How it showed.** After `--run 4294967295` no run could begin, and after `payroll year 20288` no real year.

**Cause.** Both numbers must ascend, and could take any step.

**Fix.** Only the next year can be started. A run's number may be at most 100 million above the latest, which allows dates as numbers. A slip within that still skips numbers, but some 40 of the largest are needed to use them up.

**Cost.** A firm that was idle for years starts each of them in turn.

**Test.** `no_run_number_ends…` and `a_mistyped_year…` in `e2e/runs.rs` are the first cases, and pass. `noSlipUsesUp…` in `PayFiles.t.sol`. Replaced tests: `nobodyIsPaidTwiceInARun` draws its numbers from the allowed range, and `anyEarlierYearsTaxes…` starts 2029 on its way to 2030.

**Attack.** An independent review ran the tests, and looked by reading for other slips that last. A mistyped period uses up only its own name, and every refusal that concerns a period has a way on. The replaced tests are as strict within the numbers that are now allowed.

**Commits.** 27e1cab.
