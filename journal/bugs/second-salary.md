# second-salary: A correction pays the whole salary again

**State:** fixed

**Found by.** A trial of `b170554` as a payroll clerk would use it.

**How it showed.** A corrected file under a new run number paid everyone again. Following the advice to name another period for a forgotten bonus of $250 paid $4,250.

**Cause.** A period was optional, and any new name was a new period.

**Fix.** New pay needs a period, and a new period must be dates for which the worker has no pay. The refusal says that a bonus goes into the next file. A period of unusual length, such as one made-up day, needs a yes. So does paying somebody after an old period without dates. See [reviewing a run](../reviewing-a-run.md).

**Test.** `a_new_period_must_be_dates_and_one_that_has_begun_keeps_its_name` in `payroll-rules/tests/reviews.rs`, and `a_clerks_mistakes_send_nothing_and_an_ordinary_file_asks_nothing` in `e2e/review.rs`.
