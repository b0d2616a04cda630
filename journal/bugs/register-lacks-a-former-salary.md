# register-lacks-a-former-salary: a register could not be opened after a handover

**State:** fixed

**Found by.** The seeded stories in `apps/payroll-client/tests/firms/figures`.

**How it showed.** The new employer paid a salary that it had never opened, and that salary changed later. A review opens the salaries, so it took a program that pays without one.

**Cause.** The client asked the firm for a past salary only together with amounts that it lacked.

**Fix.** It also asks if it lacks only the salary.

**Cost.** None.

**Test.** Those stories.
