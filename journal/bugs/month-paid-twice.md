# month-paid-twice: Each spelling of a month pays it once more

**State:** fixed

**Found by.** A trial of `b170554` as a payroll clerk would use it.

**How it showed.** `2027-01`, `202701` and `Jan-2027` each paid January.

**Cause.** The contract compares names as bytes, and the clients only lowered their case and padded digits.

**Fix.** A period is read as a range of dates. Equal dates are the same period on the ledger, under whichever name it began, and a worker who was paid for overlapping dates is refused. The names that `b170554` left are read as dates too. See [reviewing a run](../reviewing-a-run.md).

**Test.** `nobody_is_paid_twice_for_a_day` in `payroll-rules/tests/reviews.rs`, and `a_clerks_mistakes_send_nothing_and_an_ordinary_file_asks_nothing` in `e2e/review.rs`.
