# salary-column-refused: A right salary column refuses itemised or off-cycle pay

**State:** fixed

**Found by.** An independent test of clerks' files, on `4cd33282`.

**How it showed.** An itemised or off-cycle file with the right salaries is refused, with the false statement that each worker "has a salary of $0.00".

**Cause.** Such pay was reviewed by setting every salary to zero.

**Fix.** The review gets the real salaries, and is told whether the pay includes them. See [accounting for every cell](../every-cell.md).

**Test.** `every_kind_of_pay_is_held_against_the_workers_own_salary` in `payroll-rules/tests/clerks/people.rs`; `a_pay_file_is_held_against_the_salaries_and_the_days_that_were_paid` in `e2e/clerks/reviews.rs`.
