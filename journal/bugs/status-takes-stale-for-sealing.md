# status-takes-stale-for-sealing: behind a stale backend, `veilpay status` passed a ledger that sealed nothing
**State:** fixed

**Found by.** An independent tester of the fix of [status-believes-a-stale-head](status-believes-a-stale-head.md), which did not cause it.

**How it showed.** With 30% of calls going to a stale backend, 12 of 64 runs exited 0 while the ledger stood still. That breaks D4.

**Cause.** The heights at the start were read once. If the stale backend gave them, the standing ledger seemed to have moved.

**Fix.** They are the highest of 20 answers each, by the same function that looks for the head at the end.

**Cost.** Up to 38 more calls to the ledger, for at most 10 s.

**Test.** `a_stale_backend_does_not_make_a_ledger_that_stands_still_seem_to_move`, which failed without the fix.

**Attack.** An independent tester reran the case. None of 64 runs passed a standing ledger with 30% of calls stale, and none of 32 with 50% stale and 5% failing. But the added reads trip a rate limit. At 10 or 15 calls a second, 19 of 24 runs called a healthy ledger down, against none of 24 before the fix. At 25 a second and more, all passed. That was reported as [status-trips-a-rate-limit](status-trips-a-rate-limit.md).

**Commits.** 901c382.
