# other-threshold-says-done: `add` with another `--threshold` said that all was as asked
**State:** fixed

**Found by.** An independent test of changes of members.

**How it showed.** The threshold stayed.

**Cause.** "Done" compared only the members.

**Fix.** It exits 3, and names the threshold.

**Test.** `no_command_says_done_of_a_change_that_was_not_made_or_is_being_undone`.
