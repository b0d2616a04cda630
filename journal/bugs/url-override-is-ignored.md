# url-override-is-ignored: `[urls]` had no effect until the first change
**State:** fixed

**Found by.** An independent test of changes of members.

**How it showed.** Nodes and `status` called the old addresses.

**Cause.** It was applied only when a later view was made.

**Fix.** It is applied when the file is read.

**Test.** `a_member_is_called_where_it_last_said_unless_the_file_overrides_that`.
