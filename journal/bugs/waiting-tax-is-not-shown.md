# waiting-tax-is-not-shown: tax waited for up to 35 days, and the employer was not told

**State:** fixed

**Found by.** A model that ran 21 firms as a payroll bureau would.

**Cause.** Only the payee could ask what was set aside.

**Fix.** `pay`, `release`, `totals`, `treasury`, `show` and the page name the line, its payee and the day. They give no amount, since the sum is granted to nobody until it is credited, and after off-cycle pay it may be zero.

**Test.** `the_employer_is_told_of_a_tax_that_waits`.
