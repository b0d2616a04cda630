# dismissal-hides-a-refusal: a repeated dismissal exited 0, and an older rehire could still be sent

**State:** fixed

**Found by.** An independent test of the fixes to money.

**How it showed.** It took the code of 0.2.0, and a second approver.

**Cause.** [The fix for twins](twin-withdrawal-is-refused.md) also swallowed the refusal to void older approvals.

**Fix.** A job that has an opposite counts as done by a twin only if the terms' version has risen.

**Cost.** Until the release, that repeat exits 4 in such a firm.

**Test.** `apps/payroll-client/tests/firms/upgrading.rs`.
