# dated-salaries-out-of-order: a period could be paid at the wrong salary, with no Check

**State:** fixed

**Found by.** An independent test of rosters, before their release.

**Cause.** The ledger holds one salary, and a profile one raise. Once a raise was set, nothing recalled its date, so an earlier period that was paid late got it too. A second raise replaced the one that waited, under a mere Note.

**Fix.** The profile keeps the last dated change. Paying a period that began before it needs a yes, and so does any change that ends a waiting raise. Only the last change is kept, so for a period before two of them the Check names the salary between them.

**Tests.** `a_period_that_is_paid_late_does_not_get_a_later_salary_unasked`, `a_raise_that_waits_outlasts_an_export_of_todays_salaries`.
