# january-pay-in-the-old-year: pay dated January went into the statements of the year before

**State:** fixed

**Found by.** A model that ran 21 firms as a payroll bureau would.

**Cause.** A pay date was held against the period, and not against the tax year.

**Fix.** One in a later year is Wrong, and one in an earlier year a Check.

**Test.** `pay_that_is_dated_in_the_next_year_is_not_booked_in_this_one`.
