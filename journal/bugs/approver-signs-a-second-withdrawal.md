# approver-signs-a-second-withdrawal: a spent reference was signed again

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** Under a false secret in the proposal, the approver's repeat signed a second withdrawal.

**Cause.** The reference's key follows from that secret, which nobody checked.

**Fix.** The secret must open the firm's own profile, and the firm's name must be the one in there.

**Cost.** None.

**Test.** `an_approver_checks_all_that_a_proposal_says`, in `apps/cli/tests/e2e/clerks/proposals.rs`.
