# status-trips-a-rate-limit: `veilpay status` used up a provider's allowance, and called the ledger down
**State:** fixed

**Found by.** An independent tester of the fix of [status-takes-stale-for-sealing](bug-status-takes-stale-for-sealing.md), which caused it.

**How it showed.** Behind a limit of 15 calls a second, a healthy network got exit 6 in 6 of 8 runs. That breaks D4.

**Cause.** The 20 reads of the head spent the allowance, and the 20 of the final block then all failed at once.

**Fix.** It pauses after a failed read, for as long as it has heard no answer.

**Cost.** A ledger that is down is reported 2 s later.

**Test.** `a_limit_on_the_rate_of_calls_does_not_make_the_ledger_seem_down`, which failed without the fix.

**Attack.** Not yet attacked.
