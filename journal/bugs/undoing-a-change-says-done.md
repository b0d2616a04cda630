# undoing-a-change-says-done: removing the newcomer of a change under way said that all was as asked
**State:** fixed

**Found by.** An independent test of changes of members.

**How it showed.** The newcomer then got a seat and a share.

**Cause.** The command looked only at who sat.

**Fix.** It exits 4 if the change under way does the opposite, and says how to call that off.

**Test.** `no_command_says_done_of_a_change_that_was_not_made_or_is_being_undone`.
