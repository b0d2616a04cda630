# backup-is-never-refilled: a key node never copied its dealing key to a new backup disk
**State:** fixed

**Found by.** An independent test of changes of members.

**How it showed.** The node was ready and silent, and the loss of its own disk then cost its share.

**Cause.** A key was written only when it was made.

**Fix.** Every five seconds a node checks both copies of each key in use, and makes one again from the other. If it cannot, `status` and an alert say so.

**Test.** `a_copy_that_is_lost_or_damaged_is_made_again_from_the_other`, and the test of a lost dealing key in `e2e/committees.rs`.
