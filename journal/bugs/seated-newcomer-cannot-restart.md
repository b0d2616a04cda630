# seated-newcomer-cannot-restart: a newcomer without `url` exited with code 3
**State:** fixed

**Found by.** An independent test of changes of members.

**How it showed.** It said that it had left or had yet to join.

**Cause.** It judged by the founders in the network file.

**Fix.** It asks the ledger first, and so waits for that.

**Test.** `a_member_is_called_where_it_last_said_unless_the_file_overrides_that`.
