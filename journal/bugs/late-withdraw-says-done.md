# late-withdraw-says-done: `withdraw` exited 0 during a change's delay, and the change went on
**State:** fixed

**Found by.** An independent test of changes of members.

**How it showed.** Every approver was told that it approved no change.

**Cause.** The command did not look at the change under way.

**Fix.** It exits 4, names the change, and says how to call it off.

**Test.** `no_command_says_done_of_a_change_that_was_not_made_or_is_being_undone`.
