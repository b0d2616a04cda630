# ytd-lost-on-new-payslips-after-recovery: the page showed no year to date after a recovery

**State:** fixed

**Found by.** An independent test of the pages, in a browser.

**How it showed.** As in [recovery-loses-year-to-date](recovery-loses-year-to-date.md).

**Cause.** The same function serves the page.

**Fix.** If a former key has a part of a payslip's sums, they are worked out backwards: the year as it stands, which the contract grants anew, less the payments since.

**Cost.** None.

**Test.** `a_years_sums_mark_held_pay_leave_out_reversed_pay_and_outlast_a_recovery`, in `apps/cli/tests/e2e/clerks/figures.rs`.
