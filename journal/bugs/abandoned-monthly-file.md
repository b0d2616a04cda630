# abandoned-monthly-file: the usual monthly file hid the warning about an abandoned run

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the pages and the local network.

**How it showed.** A firm without bonuses abandoned a run half paid. The page said only that an earlier run had paid the file, as it does every month, and `--again` skipped every check.

**Cause.** Both clients stopped at the first doubt, and one answer waived them all.

**Fix.** The page lists every doubt, and offers to pay the rest. `--again` no longer waives the check for abandoned runs. That takes `--despite-run` with the run's number, which a script cannot give ahead.

**Cost.** Shared with [paid-twice](paid-twice.md).

**Test.** `apps/web/test/abandoned-monthly-file.test.ts`, which is the first case with its call ported, and passes. It now goes on to pay the rest and a named period. For the command line, `a_firm_that_pays_one_file_every_month…` in `e2e/runs.rs`.

**Attack.** An independent review ran both tests, and read each flag against each check. The warning held. `--again` still waived another check ([paid-twice](paid-twice.md)), and the monthly file let one run pass for two periods ([other-periods-run](other-periods-run.md)). The ported test is as strict as the first.

**Commits.** 27e1cab, 4b50dd3.
