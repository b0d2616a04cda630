# up-forgets-the-named-token: `up` replaced the token in network.toml with test dollars
**State:** fixed

**Found by.** An independent test of the ledger.

**How it showed.** After `down` and `up` the line was back, and `[urls]` was gone.

**Cause.** The file was written from the plan alone.

**Fix.** Both are taken from the file that is there.

**Test.** `up_and_down_say_what_is_true_of_a_network_that_is_dead_paused_or_an_old_copy`.
