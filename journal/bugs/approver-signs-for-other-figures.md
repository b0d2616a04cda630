# approver-signs-for-other-figures: an approver read "5 workers, $170" and signed for one worker and $5,020

**State:** fixed

**Found by.** An independent test of the pages, in a browser.

**How it showed.** After a reversal, the corrected file was described whole. No request showed a salary, a name, a reversal's amount or the employer's Checks.

**Cause.** The description followed from the file alone, and the approver could open nothing.

**Fix.** It follows from the signed steps and from salaries that the approver opens itself. See [what an approver sees](../what-an-approver-sees.md).

**Cost.** One transaction for each 50 workers whose terms are new to the approver.

**Test.** `apps/payroll-client/tests/firms/approver.rs`, `contracts/test/payroll/Sharing.t.sol`, and `an approver sees a run's cost and Checks…` in `apps/web/test/true-figures.test.ts`.
