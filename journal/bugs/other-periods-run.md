# other-periods-run: a clerk was told "done" by a run that had paid the same file for another period

**State:** fixed

**Found by.** An independent review of the fix of [paid-twice](paid-twice.md).

**How it showed.** A firm without bonuses has one file every month. January was abandoned. One clerk paid February as run 2, and another gave the same file and number with `--rest`. That exited 0, and January's rest was never paid. By reading, the other way round left February unpaid. The page said "Run 2 is final" to a clerk who had named another period.

**Cause.** Only a run's first batch said which period it was for. Later batches, and the clients' check of a run that exists, compared the file alone. An independent review found this in the fix of [paid-twice](paid-twice.md).

**Fix.** The contract refuses a batch whose period is not its run's. Both clients compare the period where they compare the file. On the command line, `--rest` goes on only with a run that pays for an earlier run's period, and a run that left somebody out goes on only with `--rest`.

**Cost.** A few reads of storage in each later batch, not measured. An interrupted rest needs `--rest` again.

**Test.** `aRunGoesOnOnlyForThePeriod…` in `PayFiles.t.sol`, `a_run_that_paid_the_same_file_for_another_period…` in `e2e/runs.rs`, and its namesake in `apps/web/test/periods.test.ts`. The model of `payroll-under-faults` has the rule. Each test was seen to fail with the fix taken out.

**Attack.** A second independent review ran the tests of the contract and the command line, and read the page. It looked for a run that is refused both with `--rest` and without. That would need a period's first run to be unfinished after a later one has paid, which the contract forbids. Five commands with names, a rest and a new year were each repeated after the others, and all said "done" (`a_firm_with_a_stray_name…`).

**Commits.** 4b50dd3.
