# call-off-misses-the-replacement: `withdraw 0` said "called off" while another withdrawal waited

**State:** fixed

**Found by.** An independent test of the fixes to money.

**How it showed.** That one had just replaced the one that the command saw.

**Cause.** [The fix for twins](twin-withdrawal-is-refused.md) took any withdrawal that no longer waited for called off.

**Fix.** The command calls off what waits after it has voided the approvals. A refusal counts as done only if none waits.

**Cost.** None.

**Test.** `apps/payroll-client/tests/firms/holds.rs`.
