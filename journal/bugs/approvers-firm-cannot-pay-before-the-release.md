# approvers-firm-cannot-pay-before-the-release: a dry run promised a pay that the old code cannot take

**State:** partly fixed

**Found by.** An independent attack on the fixes.

**How it showed.** Before the new code was released, a firm with an approver passed `--dry-run`, and its pay exited 4. The manual did not say so.

**Cause.** Only the new code can keep [the key of proposals](proposal-shows-amounts.md).

**Fix.** The dry run refuses too, and the manual tells such a firm to keep the old program until the release. The refusal itself is meant, since the only proposal that the old code allows shows its amounts.

**Cost.** That upgrade step.

**Test.** None, since the tests have no network that stays on the old code.
