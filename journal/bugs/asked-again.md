# asked-again: the checker let one outcome stand for every time that a public value was asked for
**State:** fixed

**Found by.** An independent review of the fix of [wrong-root](wrong-root.md).

**How it showed.** An independent review wrote three histories that passed as clean. In one, a request was rightly denied, made again and never answered. In one, it was answered, made again and not answered. In one, it was wrongly denied, and answered at the second try.

**Cause.** The checker kept one outcome for each request's id. Since the fix of [public-lockout](public-lockout.md), every request for a public value has the same id.

**Fix.** A request is settled only by what came after the last time that it was made. Each earlier refusal is held against the access that was final when that try began.

**Cost.** None. Two readers who wait for one id at the same time are still both served by one answer.

**Test.** `each_time_that_a_request_is_made_is_judged_by_its_own_outcome` holds the three histories, and failed before.

**Attack.** An independent review looked for a false alarm, by reading every place that records a request and in two short storms on a busy machine, and found none. Only the benchmark's reader of public values asks twice for one id. It has one reader for each value, pauses after a refusal, and gives up only on a draw that is not on the ledger.
By reading, a load with two readers of one value at once would need more: one reader's rightful refusal could be held against the other's later request.

**Commits.** 0539797.
