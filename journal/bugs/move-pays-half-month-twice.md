# move-pays-half-month-twice: a move ignored periods named like 2027-02-a
**State:** fixed

**Found by.** An independent test of payroll.

**How it showed.** An old firm had paid `2027-02-a`. It moved with `--paid-until 2027-01-31`, and the new firm paid all of February. That breaks Y29.

**Cause.** The move looked only at periods whose names give exact days.

**Fix.** `Cutoff` in the rules looks at every period. A day before one is refused. Three cases are doubts, which need `--yes` or a confirmation on the page: a day inside a period that is known only by its month, a period without dates that was paid after the one which reaches the day, and a name with a later date in it.

**Cost.** A script that moves such a firm needs `--yes`. Where no period has any date, only the employer knows the day.

**Test.** `a_move_carries_ended_limits_a_deficit_and_references_and_no_day_is_paid_twice`, in `e2e/clerks/moved.rs`. The unit tests of `payroll-rules/src/cutoff.rs` have the other names.
