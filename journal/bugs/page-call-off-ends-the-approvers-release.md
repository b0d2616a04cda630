# page-call-off-ends-the-approvers-release: after a call-off on the page, the approver could not release

**State:** fixed

**Found by.** An independent test of the clients.

**How it showed.** `payroll release` exited 4 for lack of a proof of the treasury.

**Cause.** Only the command line's `withdraw 0` left a new proof.

**Fix.** `call_off` and `cancel` leave it, for both fronts.

**Cost.** None.

**Test.** "an approved withdrawal is not called done while it waits, and its approver can cancel it", in `apps/web/test/money-on-its-way.test.ts`.
