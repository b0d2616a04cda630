# held-up-handover-outlives-its-opposite: a handover landed after its opposite

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** The employer named itself again with exit 0, and the handover that had timed out then took the firm.

**Cause.** With nothing to change, nothing was sent.

**Fix.** A dismissal, rehire or change of officers that finds nothing to do calls `voidApprovals`, which either officer may alone, and then looks again.

**Cost.** Repeating such a command voids open proposals.

**Test.** `under_an_approver_no_spent_or_held_up_approval_is_taken_for_the_last_word`, in `apps/cli/tests/e2e/clerks/proposals.rs`.
