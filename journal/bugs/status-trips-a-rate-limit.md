# status-trips-a-rate-limit: `veilpay status` used up a provider's allowance, and called the ledger down
**State:** fixed

**Found by.** An independent tester of the fix of [status-takes-stale-for-sealing](status-takes-stale-for-sealing.md), which caused it.

**How it showed.** Behind a limit of 15 calls a second, a healthy network got exit 6 in 6 of 8 runs. That breaks D4.

**Cause.** The 20 reads of the head spent the allowance, and the 20 of the final block then all failed at once.

**Fix.** It pauses after a failed read, for as long as it has heard no answer.

**Cost.** A ledger that is down is reported 2 s later.

**Test.** `a_limit_on_the_rate_of_calls_does_not_make_the_ledger_seem_down`, which failed without the fix.

**Attack.** An independent tester reran both cases. A healthy network got exit 0 in 48 of 48 runs at 10 to 1,000 calls a second, where the earlier build failed 14 of 24 at 10 and 15.
A ledger restored from an old copy was named in 40 of 40 runs at 10 to 50 calls a second, and one that stood still got exit 6 in 96 of 96.
**Found, and [fixed later](status-says-down.md):** at 5 calls a second, a healthy network still gets "the ledger seals no blocks" (8 of 8), as it did before the change that caused this bug.

**Commits.** c6322b9.
