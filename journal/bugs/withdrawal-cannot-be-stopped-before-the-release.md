# withdrawal-cannot-be-stopped-before-the-release: two officers could not call a withdrawal off under the code of 0.2.0

**State:** fixed

**Found by.** An independent test of the fixes to money.

**How it showed.** `withdraw 0` exited 4, and the next pay paid it out.

**Cause.** It used only a call of the new code.

**Fix.** Under the old code it proposes a withdrawal of nothing, as the old program does.

**Cost.** It takes both officers.

**Test.** `apps/payroll-client/tests/firms/upgrading.rs`.
