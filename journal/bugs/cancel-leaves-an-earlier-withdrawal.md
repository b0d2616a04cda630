# cancel-leaves-an-earlier-withdrawal: `cancel` called a withdrawal off that the old code kept waiting

**State:** fixed

**Found by.** An independent test of an upgrade.

**How it showed.** It exited 0, and the next pay sent the withdrawal.

**Cause.** The code of 0.2.0 does not note which approval made a withdrawal.

**Fix.** Since [proposals are sealed](proposal-shows-amounts.md), none can be made under that code, and `cancel` refuses a file of 0.2.0. So every withdrawal that `cancel` can name has that note.

**Cost.** A firm with an approver uses the program of 0.2.0 until its network has released the new code.

**Test.** None of its own, since it can no longer be set up.
