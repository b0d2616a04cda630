# wrong-tax-year: Pay for January is booked in the year before

**State:** fixed

**Found by.** A trial of `b170554` as a payroll clerk would use it.

**How it showed.** Period `2028-01` went into the statement for 2027, for good.

**Cause.** A period's name meant nothing to the clients, so nothing compared it with the firm's year.

**Fix.** A new period that begins after the tax year is refused. One that ended before it needs a yes. See [reviewing a run](../reviewing-a-run.md).

**Test.** `pay_is_booked_in_the_year_of_its_period` in `payroll-rules/tests/reviews.rs`, and `a_clerks_mistakes_send_nothing_and_an_ordinary_file_asks_nothing` in `e2e/review.rs`.
