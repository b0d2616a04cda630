# two-clerks: one file, started together under two run numbers, was paid twice

**State:** fixed

**Found by.** An independent review of b897c52, which looked at payroll and the contracts.

**How it showed.** Two plain `pay` commands with one file both exited 0, and the treasury was charged twice.

**Cause.** Each looked for the file among the earlier runs, and nothing tied its batches to what it had seen.

**Fix.** A run's first batch names the latest run that was checked, and the contract refuses it if another has begun since. The command line checks the final state. The page waits until the latest run is final, since a reorganization could give its number to another file.

**Cost.** Shared with [paid-twice](paid-twice.md). The page's review of a file can wait some seven blocks after a run.

**Test.** `two_clerks_who_give_one_file…` in `e2e/runs.rs`, which is the first case and now also expects the refusal, and `aRunBeginsOnlyIfNoOtherHas…` in `PayFiles.t.sol`. Both pass. The page's wait is tested in `apps/web/test/periods.test.ts`.

**Attack.** An independent review read the check against held-up batches and reorganizations, and ran its tests. Two run numbers held. One number for two periods did not, which is [other-periods-run](other-periods-run.md). The ported test is as strict as the first.

**Commits.** 27e1cab.
