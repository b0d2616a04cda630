# ytd-counts-reversed-pay: a paid payslip counted reversed pay

**State:** fixed

**Found by.** An independent test of the pages, in a browser.

**How it showed.** February and March were held, and February was reversed. March's payslip showed $26,000 to date, for $17,000.

**Cause.** A payslip holds the sums of the moment that it was posted.

**Fix.** Walking back through the postings notes which later reversals take back a payment in those sums, and their lines are subtracted.

**Cost.** One more decryption for each such reversal. The newest payslip has none.

**Test.** `a_years_sums_mark_held_pay_leave_out_reversed_pay_and_outlast_a_recovery`, in `apps/cli/tests/e2e/clerks/figures.rs`. `a year to date leaves out an earlier payment that was reversed since`, in `apps/web/test/true-figures.test.ts`.
