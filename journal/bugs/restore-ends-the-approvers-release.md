# restore-ends-the-approvers-release: after a restore, an approver could never release

**State:** fixed

**Found by.** An independent test of the operator's tools.

**How it showed.** Every try exited 4 with "the figures have changed meanwhile".

**Cause.** The restore voided the proof of funds, but `dues` still named it, so no client left a new one.

**Fix.** `dues` names only a proof from after the last restore. The employer's repeated `pay --hold` leaves a new one.

**Cost.** None.

**Test.** `Restores.t.sol`.
