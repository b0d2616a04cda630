# no-ytd-anywhere-after-recovery: a recovered worker could not see the year's sums on the page

**State:** fixed

**Found by.** An independent test of the pages, in a browser.

**How it showed.** Until the next payday every payslip had only its own column, with no word of why.

**Cause.** The page never asked for the year anew.

**Fix.** If a former key has a part of a payslip's sums, they are worked out backwards: the year as it stands, which the contract grants anew, less the payments since. So the newest payslip always has them. An older one has them once the later ones were opened, and says so until then.

**Cost.** None.

**Test.** `a_years_sums_mark_held_pay_leave_out_reversed_pay_and_outlast_a_recovery`, in `apps/cli/tests/e2e/clerks/figures.rs`.
