# slow-replica: a block that only slow replicas called final was not credited

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the benchmark's checker.

**How it showed.** The leader replied in 3 s and called block 8 final, while the others had logged it and said 7. An honest share for block 8 was reported as leaked. The same happened with two slow replicas and a third that was behind.

**Cause.** The front allowed for a silent replica in one poll only, and trusted the replies of a minority.

**Fix.** A stamp is now the lower of two bounds that each hold: the highest height that the replicas give once all have replied, and the highest ceiling (what a replica's log would make final) in any majority. Ceilings alone would excuse a share that left between logging and commit, so the front waits for a slow replica's own reply whenever it could lower the stamp. A replica that goes on refusing connections is credited with the others' ceiling as of when it went, and with nothing later.

**Cost.** While a replica is down, the front asks the ledger every 20 ms even if no share leaves. The old code gave a verdict without evidence in two cases: when two replicas go at once, and when a frozen replica never replies while the others have logged a block that they do not call final. Such a share is now the gap `late_stamp`, unless its block is seen final within 250 ms.

**Test.** `a_block_that_only_a_slow_leader_calls_final_is_no_leak` and `a_block_that_a_slow_majority_calls_final_is_no_leak` are the first cases, and passed in their given form, in real time, with `late_stamp` allowed. Strictness is held by `a_share_between_logging_and_commit_is_a_leak_once_the_slow_replica_has_replied` and `a_replica_that_stays_away_is_credited_with_nothing_that_was_logged_after_it_went`. Replaced tests: the first cases now run on a simulated clock, with the same delays. `a_replica_that_has_gone_is_credited_only_with_blocks_that_another_has_logged` moved to `share_log.rs`, with the same figures.

**Attack.** An independent review compared the replaced tests with the given ones. They have the same delays and heights, and still demand a leak for the early share, so they are as strict. It also judged the two cases that are no longer called leaks. When two replicas go at once, they may have committed a block that the third never saw, so the old verdict could accuse an honest node. The share now waits, and is a leak as soon as one returns without that block: `a_share_that_leaves_while_two_replicas_are_away_is_judged_when_one_returns` is new, and passed unchanged. A frozen replica beside a logged block is the false alarm itself. In both cases a share that is more than 250 ms early is never clean, though `make test` would tolerate it. Nothing broke.

**Commits.** c3e9ba8.
