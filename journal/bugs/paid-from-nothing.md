# paid-from-nothing: A run is "Paid" from an empty treasury

**State:** fixed

**Found by.** A trial of `b170554` as a payroll clerk would use it.

**How it showed.** A firm that had deposited nothing was told "Paid". The page paid a bonus of $15,000,000 from $76,499 in one click.

**Cause.** The contract cannot see the treasury's sign, and no client looked.

**Fix.** The review opens the salaries and the treasury, and shows the total against it. A shortfall needs a yes, and so does a bonus above three salaries. See [reviewing a run](../reviewing-a-run.md).

**Test.** `the_treasury_must_hold_what_is_still_due` in `payroll-rules/tests/reviews.rs`, and `a_clerks_mistakes_send_nothing_and_an_ordinary_file_asks_nothing` in `e2e/review.rs`.
