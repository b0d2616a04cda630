# seated-newcomer-cannot-restart: a newcomer without `url` exited with code 3
**State:** fixed

**Found by.** An independent test of changes of members.

**How it showed.** It said that it had left or had yet to join.

**Cause.** It judged by the founders in the network file.

**Fix.** It asks the ledger first. Waiting for that without a limit hid a wrong key behind a ledger that was down, which an existing test caught. So it gives up after 20 s, unless its data folder notes that it has sat.

**Test.** `a_member_is_called_where_it_last_said_unless_the_file_overrides_that`.
