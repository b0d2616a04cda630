# approver-cannot-release: the second approver could not release

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** Its `release` exited 4, although the manual promises it.

**Cause.** Funding opens the treasury, which the approver may not read.

**Fix.** After each change under a hold, the employer's client leaves a proof of the treasury on the ledger. The approver lifts the hold, and finishes that proof. It is told so if there is none, as after its own deposit.

**Cost.** In a firm with an approver, one more transaction for each change while a run is held.

**Test.** `only_a_release_or_its_own_file_ends_a_hold_and_either_officer_can_release`, in `apps/cli/tests/e2e/clerks/holds.rs`.
