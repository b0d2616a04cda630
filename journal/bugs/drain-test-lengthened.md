# drain-test-lengthened: the test of a draining backlog was lengthened after it failed

**State:** fixed

**Found by.** [A review of the second release](../checks-of-the-second-release.md).

**How it showed.** It failed over 8 s, was made 14 s, and was not tried over 8 s again.

**Cause.** The test was changed before the gateway was.

**Fix.** It holds both the first 8 s and the whole 14 s to the same limit.

**Test.** `a_backlog_whose_readers_all_hedge_drains_nearly_as_fast_as_key_nodes_can_answer`.
