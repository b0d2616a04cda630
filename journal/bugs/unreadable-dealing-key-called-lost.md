# unreadable-dealing-key-called-lost: a dealing key with the wrong mode was called lost
**State:** fixed

**Found by.** An independent test of changes of members.

**How it showed.** The log named neither the file nor its mode.

**Cause.** Every error of reading it was dropped.

**Fix.** The message says what is wrong with each copy.

**Test.** `a_key_that_others_may_read_is_named_with_its_cure`.
