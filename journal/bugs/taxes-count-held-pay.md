# taxes-count-held-pay: held pay was shown as paid

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** `taxes` and `payslip --year` showed $8,000 of which half was only held.

**Cause.** Neither looked at which runs are funded.

**Fix.** Both say DUE, and have `is_due`. So does the page of a tax authority, and `grant-tax` warns.

**Cost.** None.

**Test.** `a_years_sums_mark_held_pay_leave_out_reversed_pay_and_outlast_a_recovery`, in `apps/cli/tests/e2e/clerks/figures.rs`.
