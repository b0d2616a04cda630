# newcomer-hides-a-rest: a tax year ended although a worker was still owed pay for it

**State:** fixed

**How it showed.** December's run was abandoned with one worker unpaid, and somebody who was not in its file was then paid for the open period. `payroll year` exited 0. A year cannot be taken back, so that worker's December could be booked only in the next one.
No line of promises.md names this guard, but pages.md said that the command "refuses until its rest is paid", as the fix of [year-inside-run](bug-year-inside-run.md). That sentence had been weakened to match, and is now restored.

**Cause.** The ledger knows only the size of a file. The command counted whoever the period had paid since, and took them for the rest.

**Fix.** A rest counts as paid only if its period has also paid everyone who was ever hired. Otherwise the command says that it cannot tell, names one such worker, and asks for the rest or for `--despite-run`.

**Cost.** A firm that abandoned a run will mostly need `--despite-run` for it at the year's end, even though the rest was paid: a later hire, an earlier dismissal or a file for part of the staff is enough. The command reads the list of workers for each such run. Not measured.

**Test.** `a_newcomers_pay_does_not_let_the_year_end_before_a_rest_is_paid` in `e2e/runs.rs` is the first case. It failed before the fix. The model of `payroll-under-faults` has the wider refusal, and its workload is unchanged. A short run of it without faults met that refusal once, and kept every promise.

**Attack.** An independent review showed and fixed it. That repair has not been attacked.
