# approver-is-not-shown-a-hold: a request did not say whether its pay was held

**State:** fixed

**Found by.** A reading of the description, for the test that changes each part of a proposal.

**How it showed.** A request whose pay was not held, or had a number, looked like any other.

**Cause.** The description left both out.

**Fix.** It names both.

**Cost.** None.

**Test.** `no_change_of_a_proposal_makes_it_do_other_than_it_shows`, in `apps/cli/tests/e2e/clerks/tampering.rs`.
