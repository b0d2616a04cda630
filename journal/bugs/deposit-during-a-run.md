# deposit-during-a-run: while a run was unfinished, a new deposit was taken for the repeat of an old one

**State:** fixed

**Found by.** Not recorded.

**How it showed.** An employer deposited $5,000 and paid run 1. Within the hour it began run 2, which was interrupted, and deposited $5,000 again without a reference. `fund` exited 0, and added nothing. Y8 promises exit 3 once a pay has followed.

**Cause.** An unfinished run does not count as a pay, so that a script which funds and then pays can start over. But the client then forgot the earlier runs too.

**Fix.** It looks at the run before the unfinished one.

**Cost.** One more call in that case. A script that funds without a reference and then pays two runs can no longer start over during the second, as it could not between the two.

**Test.** `an_unfinished_run_does_not_make_a_deposit_from_before_the_last_pay_a_repeat` in `e2e/runs.rs` is the first case. It failed before the fix.

**Attack.** An independent review read it against a firm's first run, an abandoned run, and a deposit between two batches, and ran its test. It held. An equal deposit with no finished or abandoned run after it still counts as a repeat for an hour, even if a run has begun.

**Commits.** 8f98b30.
