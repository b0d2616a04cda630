# registrar-undoes-a-set-quota: anyone's request could replace a quota that had just been set by hand
**State:** fixed

**Found by.** An independent tester of the operator's tools.

**How it showed.** `quota set` gave a sponsor 5 core-seconds, and exited 0. A request for that sponsor came within the same block, and seconds later it had 600.

**Cause.** The registrar's process saw no quota at the head, and sent `setQuota`, which ran after the other.

**Fix.** It sends `offerQuota`, which does nothing if the sponsor has a quota by then. Tying each grant to a nonce was rejected, since it is safe only with one grant in a block.

**Cost.** The executor has one more function, so its code has changed. This release refuses a network that an earlier one deployed.

**Test.** `a_request_does_not_replace_a_quota_that_is_being_set_by_hand`, which failed without the fix.

**Attack.** An independent tester ran the first case again on 9cce68b. A request came 50 to 200 ms after `quota set` began, and the 5 core-seconds stayed, 5 times of 5. Before the fix all 5 had been replaced.

**Commits.** 9cce68b.
