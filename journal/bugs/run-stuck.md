# run-stuck: a stranger's logs made an interrupted run impossible to finish

**State:** fixed

**Found by.** An independent review of b897c52, which looked at payroll and the contracts.

**How it showed.** After a stranger had filled blocks with logs, `pay` exited 6 with "too many logs" every time.

**Cause.** To report rejected bonuses, both clients searched ranges of 2,000 blocks for the run's earlier batches.

**Fix.** A run records the block of its latest batch, and each batch names the block of the one before. The clients follow these and search no range. The run's record no longer has the block of its first batch, so an equal deposit without a reference counts as a repeat only until the run's last batch.

**Cost.** One more word in `BatchPaid`, and one query for each block with a batch.

**Test.** `a_run_can_be_finished_although…` in `e2e/runs.rs`, in which a proxy plays the refusal, and `a run is confirmed although…` in `apps/web/test/mistakes.test.ts`. Both pass. The first case was run again on a real ledger: a run was killed at 16 and at 25 of its 60 workers, and a stranger then sent 365 transactions with 6 MB of logs and 4,000 topics each, in 98 s. The ledger refused the old search with "too many logs". `pay` finished the run in 2.1 s, two repeats paid nobody, and the totals were exact. Replaced test: `aRunGoesOnOnlyWithTheFile…` checks the latest batch's block in place of the first's.

**Attack.** An independent review ran both tests, and read the walk from batch to batch, also for several batches in one block. It held. The review did not flood a real ledger. The replaced test is as strict.

**Commits.** 27e1cab.
