# staff-left-out: Staff who are missing from a pay file are never named

**State:** fixed

**Found by.** A trial of `b170554` as a payroll clerk would use it.

**How it showed.** One of two workers had no pay for January, and the totals said `workers_unpaid: 0`.

**Cause.** The file was checked against the staff, and the staff never against the file. `workers_unpaid` counts only lines of the file, as it still does.

**Fix.** The review names everyone who works here, is not in the file and has no pay for the period. That needs a yes. See [reviewing a run](../reviewing-a-run.md).

**Test.** `staff_who_have_no_pay_for_the_period_are_named` in `payroll-rules/tests/reviews.rs`, and `a_clerks_mistakes_send_nothing_and_an_ordinary_file_asks_nothing` in `e2e/review.rs`.
