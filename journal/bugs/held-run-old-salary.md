# held-run-old-salary: A corrected salary releases a held run at the old one

**State:** fixed

**Found by.** An independent test of clerks' files, on `4cd33282`.

**How it showed.** After a salary is corrected during a hold, a file that says 4600.00 releases the old 4000.00 for good, and reports it done "as the file says".

**Cause.** Only the bonus was held against a payment that stood, and the review was skipped when nobody was left to pay.

**Fix.** A file's salaries are held against those that its workers were paid with, and one that differs is Wrong. See [accounting for every cell](../every-cell.md).

**Test.** `a_pay_file_is_held_against_the_salaries_and_the_days_that_were_paid` in `e2e/clerks/reviews.rs`.
