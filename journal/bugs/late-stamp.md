# late-stamp: a slow replica hid a share that left early

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the benchmark's checker.

**How it showed.** One of three replicas replied in 0.9 s. A share that left 700 ms before its block was final passed as clean, with no note.

**Cause.** The front waited up to a second for every replica, and later shares queued behind that wait. Nothing recorded how late a stamp was.

**Fix.** Each replica is asked on its own, and no share waits for another's stamp. A stamp is never higher than what the logs of a majority would make final, so two quick replicas are enough (see [slow-replica](slow-replica.md)). Fronts record when they first see each block final. If neither they nor the witness saw a share's block final within 250 ms of the share, the verdict has the gap `late_stamp` and is not clean. A front that stops while the ledger is away used to drop its last shares with a warning. It now records them with no bound, so that they get the same gap.

**Cost.** A benchmark on an overloaded machine, or one whose ledger stops just as a block becomes final, can exit with code 3. No system is at fault then, so the tests on real processes tolerate this gap and no other. They could not see it before.

**Test.** `a_slow_replica_does_not_hide_an_early_share` is the first case, and passed in its given form, in real time. Also `a_share_whose_block_was_seen_final_only_much_later_is_not_checked` and `a_share_that_no_majority_ever_stamps_is_recorded_and_not_clean`. Replaced tests: the first case now runs on a simulated clock, demands a leak where a note used to do, and adds a frozen replica. `a_short_storm_breaks_no_promise`, the fault tests' `Scene::finish` and the test of standalone fronts tolerate `late_stamp`.

**Attack.** An independent review compared the stamps with the old ones by reading, and ran the fronts' tests. Tolerating `late_stamp` in the tests on real processes loses nothing that the old tests caught, but for the two cases under [slow-replica](slow-replica.md): a late stamp used to pass in silence. The first case now demands more of a slow replica. It no longer asserts that a run with quick replicas has no gap, which `an_honest_history_is_clean_and_wholly_checked` holds for the checker alone. One limit remains: if its stamp is late too, a share that is less than 250 ms early is clean, and at 200 ms a block that is a whole block.

**Commits.** c3e9ba8.
