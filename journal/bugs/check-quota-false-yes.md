# check-quota-false-yes: the quota was said to cover a run that it did not

**State:** fixed

**Found by.** An independent test of the operators.

**How it showed.** With just the quota that `--check-quota` asked for, 26 programs of a hire were best effort, and so was the proof that makes a run paid. The page gave no warning for a hire at all.

**Cause.** Each front counted for itself, and only the file's lines. Both left out the funding, the reserves and the proofs for debts, and the page had one addition too few in itemised pay.

**Fix.** `Employer::work` counts all of them, for both fronts.

**Cost.** A proof's size is known only once its sum is computed, so the forecast takes the largest. It can be a few core-seconds too high.

**Test.** `no_file_takes_more_of_the_quota_than_was_forecast` in `e2e/clerks/forecasts.rs` holds the forecast against what the bucket really loses, so it also fails if a contract gains an operation.
