# cancel-at-another-firm-says-done: a proposal was cancelled at the wrong firm

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** `cancel` exited 0 while the shell named another firm, and the proposal was then sent.

**Cause.** A proposal did not name its firm.

**Fix.** It does, and any other firm refuses it.

**Cost.** A proposal of 0.2.0 must be made again.

**Test.** `an_approver_checks_all_that_a_proposal_says`, in `apps/cli/tests/e2e/clerks/proposals.rs`.
