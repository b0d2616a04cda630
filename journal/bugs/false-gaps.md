# false-gaps: A late payment makes the next period look like a gap

**State:** fixed

**Found by.** An independent test of clerks' files, on `4cd33282`.

**How it showed.** After a late payment for January, March is stopped because "the period before ended on 2027-01-31", although everyone was paid for February.

**Cause.** The last run was taken for the one with the latest days.

**Fix.** The latest days among the last 200 runs count, leaving out runs whose payments were all reversed. See [accounting for every cell](../every-cell.md).

**Test.** `a_pay_file_is_held_against_the_salaries_and_the_days_that_were_paid` in `e2e/clerks/reviews.rs`.
