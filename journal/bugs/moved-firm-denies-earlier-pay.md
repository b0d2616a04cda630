# moved-firm-denies-earlier-pay: a moved firm told a worker that it had no pay in an earlier year
**State:** fixed

**Found by.** An independent test of payroll.

**How it showed.** `payslip --year 2027` said "has no such payment" after a move in 2028. `payslip --period` and `totals` denied earlier runs too.

**Cause.** Each command joined the two firms in its own way. This one looked only at the worker's last year there.

**Fix.** `first_release/earlier.rs` alone joins them. It asks the old contract about that year, and opens the payslip that made its sum. Periods and runs that the new firm lacks are looked up there. Pay that only a lost key can read is called unreadable, and sums without it have `lacks_pay_before_move`. The page took the year from the day of the move, and now asks the old contract too.

**Test.** `earlier_pay_is_found_after_a_recovery_and_a_handover_and_is_granted_only_with_the_approver`, in `e2e/clerks/moved.rs`.
