# recovery-loses-year-to-date: new payslips had no year to date after a recovery

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** After one itemised payment and a recovery, no regular payslip of that year had the column.

**Cause.** The sums of the extras were looked for only on the last itemised payslip, which the lost key has.

**Fix.** If a former key has a part of a payslip's sums, they are worked out backwards: the year as it stands, which the contract grants anew, less the payments since.

**Cost.** One transaction after each such payment, which the relayer pays for.

**Test.** `a_years_sums_mark_held_pay_leave_out_reversed_pay_and_outlast_a_recovery`, in `apps/cli/tests/e2e/clerks/figures.rs`.
