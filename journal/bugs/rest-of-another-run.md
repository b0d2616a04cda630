# rest-of-another-run: with two abandoned runs, "the rest" was paid for the wrong one

**State:** fixed

**Found by.** An independent review of the fix of [new-pay-taken-for-a-rest](new-pay-taken-for-a-rest.md).

**How it showed.** Runs of two periods were abandoned, and a clerk gave the earlier one's file again.

- The page offered the rest of the later period, "for that period". If the later run had not paid a worker whom the earlier one had, that worker got the same salary and bonus twice. If it had paid one whom the earlier run had not, that worker was left out.
- The command line knew the very file. But it took a corrected one for the rest of the later run: it paid January's bonus as February's, left out a worker who was owed January, and exited 0. February's own file was then refused for the worker whom it had paid.

**Cause.** Both clients assumed that only the latest abandoned run can have a rest to pay.

**Fix.** Once runs of two periods were abandoned, neither client guesses. The page offers the rest of each such period that has not paid everyone in the file, the likeliest first, and chooses none.
The command line refuses until `--rest-of` names the abandoned run, or `--period` its period. That holds without `--rest` too, for a run that would stay in an open period, and for a command that would only finish or confirm a rest.
Two earlier fixes judged by the file, and by counting who was still unpaid. The attacks below broke both.

**Cost.** One more option, which a firm that has abandoned runs of two periods gives with every later rest. The page asks the ledger about each such period, and may offer an old one for a worker who was hired since.

**Test.** "the rest of a file is that of its own run…" and "no rest pays again whom…" in `apps/web/test/periods.test.ts`, and `a_corrected_file_is_not_paid_as_the_rest_of_whichever_run_was_abandoned_last` in `e2e/runs.rs`. They are the first cases, and each failed before the fix.
The tests' helper `begin_run` now always begins a new period, which it did in every earlier use.

**Attack.** An independent review searched every history of up to four runs, with three workers, three months and no named period: 7,381 states. In each it gave the same, a corrected and a cut file, with each option, to the page's own planning code and to a transcription of the command line's. The first fix broke in five ways:

- A file that was cut to January's unpaid lines, and given without `--rest`, counted as February's. The page chose that by itself. February's rest then left those workers out.
- With the same file every month, `--rest` paid February's rest to a clerk who meant January's, and exited 0.
- `--rest --despite-run 1`, which another refusal advises for run 1's rest, paid run 2's.
- A correction of February that equalled January's file paid January's rest.
- The page offered only January's rest for a cut file of February, if one of its workers was last paid in January's abandoned run. The first fix brought this.

A second fix replaced it. Three ways were then shown on a real network, and failed before the repair: in the e2e test above, in `a_monthly_file_that_was_abandoned_twice_pays_the_rest_that_is_named`, and in "of two unpaid rests none is chosen…". The last two were shown only by the search, which no longer finds them.
It still took a file that equalled that of the latest abandoned run for that run's. And once a later run has paid everyone whom an abandoned one did, the page offers a corrected file as new pay, and says that it pays their salary again.
`begin_run` is as strict as before. The e2e test now gives `--rest-of 2` where it gave `--rest --despite-run 1`, which it now holds to be refused, and the page's two tests take the first rest that is offered. The model of `payroll-under-faults` has the new refusal.

A second independent review ran the second fix on a real network, with newcomers, dismissals and named periods. Names held (`two_named_rests_are_paid_by_name_or_by_run_after_a_dismissal`). Each of these tests failed:

- `a_correction_that_equals_the_latest_abandoned_file_is_not_taken_for_its_rest`. `--rest` paid February's rest for January's, left out a worker who was owed January, and exited 0.
- `a_newcomers_pay_does_not_hide_an_unpaid_rest`, and the page's test of that name. A newcomer's pay made January's rest count as paid. The command line then paid January's cut file as February's, and the page did not offer January.
- `a_clerk_who_names_no_rest_is_not_told_done_by_one_of_two`. `--rest` confirmed January's rest to a second clerk, while February's was unpaid.
- `the_refusal_of_two_rests_says_how_to_pay_anew_after_a_rest_was_abandoned_too`. The refusal advised one `--despite-run` where two are needed.
- "a rest that is not offered because of a dismissed worker is explained". The page dropped that rest in silence, and offered the others.

The fix above drops both the comparison of files and the count. The same count in `payroll year` is [newcomer-hides-a-rest](newcomer-hides-a-rest.md).
The review found the first review's changes to the e2e test, the two page tests and the model as strict as before. Its own repair turned `--rest` into `--rest-of` in three e2e tests and, after a firm's second abandoned run, in `payroll-under-faults`, whose model has the wider refusal. Two short runs of that without faults kept every promise. The first abandoned no run, so the second used a copy that abandons more: twelve runs, of which eight were finished with `--rest-of`.

A third independent review read both clients for each way to begin, resume or confirm a rest, with names, dismissals and a second clerk, and found no way to pay the wrong one. It ran the tests again, and wrote no new search.
The three e2e tests hold the same refusals and sums as before. The model's wider refusal mirrors the client's, so it excuses more refusals and forbids more payments. It let a rest of another period count as done for `--rest-of`, which has since been mended. The workload draws the same dice.

**Commits.** 3e92945, e1fb597, 438e4f1.
