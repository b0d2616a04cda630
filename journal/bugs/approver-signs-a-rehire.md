# approver-signs-a-rehire: an approver signed a return that it had not asked for

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** `hire` without `--rehire` signed a proposal that took a dismissed worker back.

**Cause.** The approver skipped all of the employer's checks, since some decrypt.

**Fix.** The checks that need only public state are in `vetting.rs`, and run for both officers.

**Cost.** None.

**Test.** `an_approver_checks_all_that_a_proposal_says`, in `apps/cli/tests/e2e/clerks/proposals.rs`.
