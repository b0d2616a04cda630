# rest-of-another-run: with two abandoned runs, "the rest" was paid for the wrong one

**State:** fixed

**How it showed.** Runs of two periods were abandoned, and a clerk gave the earlier one's file again.

- The page offered the rest of the later period, "for that period". If the later run had not paid a worker whom the earlier one had, that worker got the same salary and bonus twice. If it had paid one whom the earlier run had not, that worker was left out.
- The command line knew the very file. But it took a corrected one for the rest of the later run: it paid January's bonus as February's, left out a worker who was owed January, and exited 0. February's own file was then refused for the worker whom it had paid.

**Cause.** Both clients assumed that only the latest abandoned run can have a rest to pay.

**Fix.** While the rests of several periods are unpaid, neither client guesses. The page offers each rest under its period's run, the likeliest first, and chooses none.
The command line refuses until `--rest-of` names the abandoned run, or `--period` its period, unless this very file began the latest of those runs and no other. That holds without `--rest` too, for a run that would stay in an open period.
A first fix took the run that had this very file, and refused only a corrected file with `--rest`. The attack below broke it.

**Cost.** One more option. A firm that left a rest unpaid for good gives `--rest-of` with each later corrected or cut file, and sees that old rest among the page's choices.

**Test.** "the rest of a file is that of its own run…" and "no rest pays again whom…" in `web/test/periods.test.ts`, and `a_corrected_file_is_not_paid_as_the_rest_of_whichever_run_was_abandoned_last` in `e2e/runs.rs`. They are the first cases, and each failed before the fix.
The tests' helper `begin_run` now always begins a new period, which it did in every earlier use.

**Attack.** An independent review searched every history of up to four runs, with three workers, three months and no named period: 7,381 states. In each it gave the same, a corrected and a cut file, with each option, to the page's own planning code and to a transcription of the command line's. The first fix broke in five ways:

- A file that was cut to January's unpaid lines, and given without `--rest`, counted as February's. The page chose that by itself. February's rest then left those workers out.
- With the same file every month, `--rest` paid February's rest to a clerk who meant January's, and exited 0.
- `--rest --despite-run 1`, which another refusal advises for run 1's rest, paid run 2's.
- A correction of February that equalled January's file paid January's rest.
- The page offered only January's rest for a cut file of February, if one of its workers was last paid in January's abandoned run. The first fix brought this.

The fix above replaces it. Three ways were then shown on a real network, and failed before the repair: in the e2e test above, in `a_monthly_file_that_was_abandoned_twice_pays_the_rest_that_is_named`, and in "of two unpaid rests none is chosen…". The last two were shown only by the search, which no longer finds them.
It still finds what no client can tell from what is meant. A file that equals that of the latest abandoned run is taken for that run's, unless `--rest-of` is given. And once a later run has paid everyone whom an abandoned one did, the page offers a corrected file as new pay, and says that it pays their salary again.
`begin_run` is as strict as before. The e2e test now gives `--rest-of 2` where it gave `--rest --despite-run 1`, which it now holds to be refused, and the page's two tests take the first rest that is offered. The model of `payroll-under-faults` has the new refusal. That repair has not been attacked.
