# spent-proposal-says-done: a proposal that was sent before was called done again

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** Going back to an earlier sponsor with its old file changed nothing.

**Cause.** The contract takes a spent step silently.

**Fix.** A proposal whose steps are all taken is spent. The employer's command writes a new one.

**Cost.** None.

**Test.** `under_an_approver_no_spent_or_held_up_approval_is_taken_for_the_last_word`, in `apps/cli/tests/e2e/clerks/proposals.rs`.
