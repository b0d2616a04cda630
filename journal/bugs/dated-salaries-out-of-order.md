# dated-salaries-out-of-order: a period could be paid at the wrong salary, with no Check

**State:** fixed

**Found by.** An independent test of rosters, before their release.

**Cause.** The ledger holds one salary, and a profile one raise. Once a raise was set, nothing recalled its date, so an earlier period that was paid late got it too. A second raise replaced the one that waited, under a mere Note.

**Fix.** A change that ends a waiting raise needs a yes. The first fix asked for one before a late period too, but `--yes` then paid the wrong salary, and it knew only the last change.
Since `0858fb6b` the ledger keeps the day from which each dated salary counts, and the contract pays the one that held when the period began. That day becomes public once the raise is set, which its block nearly showed already.

| Rejected | Why |
|---|---|
| Refusing a late period | A held payment that is reversed after a raise is common, and would have to be itemised by hand. |
| The client names the salary | Any other client would still be wrong. |
| A salary without a date counts for all unpaid periods | A second raise would undo the first one's date. It takes over the latest salary's day instead, so a firm that gives no dates sees no change. |

A worker at a new address has no earlier salaries there, so a period before its last dated raise is refused, and must be itemised.

**Tests.** `a_period_that_is_paid_late_gets_the_salary_of_its_time`, `a_new_address_is_not_paid_a_raised_salary_for_an_earlier_period`, `test_aPeriodGetsTheSalaryThatHeldWhenItBegan`, `a_raise_that_waits_outlasts_an_export_of_todays_salaries`.
