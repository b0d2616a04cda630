# status-says-down: `veilpay status` called a healthy ledger down if it allowed five calls a second
**State:** fixed

**Found by.** An independent tester of the fix of [status-trips-a-rate-limit](status-trips-a-rate-limit.md).

**How it showed.** At five calls a second, a healthy network got exit 6 in 8 of 8 runs. So did one run in 48 with 5% of calls failing. That breaks D4.

**Cause.** Verdicts rested on single calls. The contracts and each replica were asked once. The head and the final block counted only if both were answered in one round, and at ten rounds a second the head took each call that the allowance gave back.
The earlier fix had made only the first reading patient.

**Fix.** Every call that `status` makes to the ledger is repeated while it fails, after a pause that doubles and never shrinks. The same pause paces the polling, so that settles within the allowance.
A ledger that gives no heights is now said not to answer. It was said to seal no blocks, which nobody had seen.

**Cost.** An endpoint that answers every call with an error is reported after 11 s, and not 2. One that cannot be reached still takes under 2 s.

**Test.** `a_ledger_that_allows_five_calls_a_second_or_fails_the_first_calls_passes_for_working`, which failed without the fix.

**Attack.** An independent review read the change, and saw a stopped network reported in 1.5 s. It ran nothing behind a rate limit.
