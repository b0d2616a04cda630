# rest-of-another-run: with two abandoned runs, "the rest" was paid for the wrong one

**State:** fixed

**How it showed.** Runs of two periods were abandoned, and a clerk gave the earlier one's file again.

- The page offered the rest of the later period, "for that period". If the later run had not paid a worker whom the earlier one had, that worker got the same salary and bonus twice. If it had paid one whom the earlier run had not, that worker was left out.
- The command line knew the very file. But it took a corrected one for the rest of the later run: it paid January's bonus as February's, left out a worker who was owed January, and exited 0. February's own file was then refused for the worker whom it had paid.

**Cause.** Both clients assumed that only the latest abandoned run can have a rest to pay.

**Fix.** The page takes the period of the abandoned run that had this very file, or else of the latest that was the last to pay one of its workers. Its choice names that period's run.
The command line refuses `--rest` with a file that began no abandoned run, while an earlier period's rest is unpaid too. `--period` or the original file says which is meant, and `--despite-run` rules the earlier one out.

**Cost.** A firm that left a rest unpaid for good gives `--despite-run` with each later corrected rest. In a firm that names no period, a corrected file can be the rest of an earlier run only on the page, and only if that run was the last to pay one of its workers and no later abandoned run was. Otherwise its unpaid lines are paid as new pay.

**Test.** "the rest of a file is that of its own run…" and "no rest pays again whom…" in `web/test/periods.test.ts`, and `a_corrected_file_is_not_paid_as_the_rest_of_whichever_run_was_abandoned_last` in `e2e/runs.rs`. They are the first cases, and each failed before the fix.
The tests' helper `begin_run` now always begins a new period, which it did in every earlier use.

**Attack.** Not yet attacked.
