# skipped-bonus-unchecked: `pay` said "done before, as the file says" of a bonus that counted as zero

**State:** fixed

**Found by.** Not recorded.

**How it showed.** A clerk's `pay` had passed its checks. Another program then sent a batch of the same run with a bonus that the network rejects, and did not stay to see it. The clerk's batch skipped that worker, and the pay succeeded. That breaks Y24.

**Cause.** The Rust client judged the run's other batches only before it sent its own. The page does so afterwards.

**Fix.** If the contract skipped anybody, the client judges all the run's batches again once its own are final.

**Cost.** One more call for each `pay`, and a second reading of the run's batches when two clerks pay at once. Not measured.

**Test.** `a_bonus_is_named_that_another_clerk_got_rejected_after_the_run_was_checked` in `e2e/files.rs` is the first case. It failed before the fix.

**Attack.** An independent review found the race closed, by reading: if nobody was skipped, every other batch was final before the first check. It found [another form](left-out-bonus-unchecked.md).
The second reading also replaced what the client knew from its own receipts, which a backend that lags would have lost. It now adds to that.
A second independent review wrote `a_stale_second_reading_of_a_run_loses_no_rejected_bonus_that_was_known` and `a_second_reading_of_a_run_names_no_rejected_bonus_twice` in `e2e/files.rs`, and the repair held. The first test fails without it. By reading, a backend that merely lags cannot give the command line a stale second reading, since its finalized block never moves back. The test's backend lies.

**Commits.** 8f98b30, e1fb597.
