# swapped-replace-says-done: `replace NEW=OLD` said that all was as asked
**State:** fixed

**Found by.** An independent test of changes of members.

**How it showed.** The key that was to go kept its seat.

**Cause.** "Done" followed from who sat, which looks the same before a swapped change as after the right one.

**Fix.** It needs a past roster in which the leaver sat and its successor did not. That caused [repeated-replace-is-called-swapped](repeated-replace-is-called-swapped.md).

**Test.** `no_command_says_done_of_a_change_that_was_not_made_or_is_being_undone`.
