# year-inside-run: the rest of an interrupted run was booked in another tax year, or at other rates

**State:** fixed

**Found by.** An independent review of b897c52, which looked at payroll and the contracts.

**How it showed.** December stopped after one worker. After a new year or new rates, the other's December was missing from that year's taxes, or had another net.

**Cause.** Nothing tied the year or the rates to a run.

**Fix.** The contract refuses both changes while a run is unfinished. The rest of an abandoned run was at first left to the year and rates of its own time (see below).

**Cost.** Neither can change until the run is finished or abandoned.

**Test.** `allWorkersOfARunArePaidInOneTaxYear` and `allWorkersOfARunArePaidAtTheSameRates`, now in `PayFiles.t.sol`. They are the first cases, and pass.

**Attack.** An independent review found that the bug was one step away. The refusal of a new year advised to abandon the run, the year then started, and nothing stopped `--rest` from booking December in the next year. The case that the review ran was a late worker of a named period, who was paid in the next year with exit 0.

The contract now remembers the latest run at each change, and refuses a run for a period that began before it, unless the run asks for that (`--despite-change`, or a choice on the page). Since a year cannot be taken back, `payroll year` also refuses while an abandoned run of the old year has left somebody unpaid, unless `--despite-run` names it. That last check is the client's: if a race gets past it, the contract still refuses the rest. Paying at a period's old rates was not built, since wrong rates are a reason to abandon a run, and repayments are proved at the present ones.

`Start` has one more field, and Payroll's code grew by some 200 bytes with the review's other repairs. The tests are `aPeriodGoesOn…` in `PayFiles.t.sol`, `the_rest_of_an_abandoned_run_goes…` in `e2e/runs.rs`, and one in `apps/web/test/periods.test.ts`. The model of `payroll-under-faults` has both rules.

A second independent review ran those of the contract and the command line, and `a_firm_with_a_stray_name…`, which pays an old rest between two months of the new year. Each refusal has a flag that waives it, so no firm is locked. By reading, the count of a rest is right when its own run is abandoned too. A late hire who was paid for the period counted towards it, so that `payroll year` did not warn: see [newcomer-hides-a-rest](newcomer-hides-a-rest.md).

**Commits.** 27e1cab, 4b50dd3.
