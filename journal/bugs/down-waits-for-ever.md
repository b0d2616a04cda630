# down-waits-for-ever: `down` hung while the supervisor was paused
**State:** fixed

**Found by.** An independent test of the ledger.

**How it showed.** Nothing was printed for 90 s.

**Cause.** It sent SIGTERM without SIGCONT, and had no limit.

**Fix.** It sends both, kills after 70 s, and fails after 70 more.

**Test.** `up_and_down_say_what_is_true_of_a_network_that_is_dead_paused_or_an_old_copy`.
