# held-up-rehire-outlives-a-dismissal: a rehire landed after a later dismissal

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** With a second approver, `dismiss` exited 0 and sent nothing.

**Cause.** Voiding took an approved change, so it was left out there.

**Fix.** A dismissal, rehire or change of officers that finds nothing to do calls `voidApprovals`, which either officer may alone, and then looks again.

**Cost.** Repeating such a command voids open proposals.

**Test.** `under_an_approver_no_spent_or_held_up_approval_is_taken_for_the_last_word`, in `apps/cli/tests/e2e/clerks/proposals.rs`.
