# standby-gives-the-lead-back: a standby that had just taken over yielded to the leader that woke

**State:** fixed

**Found by.** `make test`, in which `a_standby_that_serves_for_an_unreachable_leader_gets_what_it_missed` waited for ever for the woken leader to yield.

**Cause.** A takeover counted as a claim only once it had been published. A former leader's claim that came in between won. No value was wrong.

**Fix.** A takeover is a claim at once.

**Test.** `a_standby_that_has_just_taken_over_keeps_the_lead_from_a_leader_that_wakes`, which fails without the fix.
