# up-says-a-dead-network-is-up: `up` exited 0 with the ledger dead
**State:** fixed

**Found by.** An independent test of the ledger.

**How it showed.** It said "The network is up".

**Cause.** It asked only whether the supervisor lived.

**Fix.** It takes the verdict of `status`, and exits 6 with that report.

**Test.** `up_and_down_say_what_is_true_of_a_network_that_is_dead_paused_or_an_old_copy`.
