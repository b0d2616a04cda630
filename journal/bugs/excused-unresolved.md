# excused-unresolved: too few key nodes or gateways excused handles that were never accepted

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the benchmark's checker, suspected it.

**How it showed.** An independent review suspected it from the code. A history that ended without a quorum of any one role reported unaccepted handles as `delayed`.

**Cause.** One flag stood for every quorum, though accepting a handle takes only operators and the ledger.

**Fix.** The end of a history says separately whether handles could be accepted and whether requests could be answered. Attackers' handles must resolve by the same rule.

**Cost.** The record of the end has two fields in place of one.

**Test.** `handles_with_neither_votes_nor_checkpoint_are_unresolved_or_without_a_quorum_delayed` and `a_quorum_is_lost_only_by_faults_that_never_heal` each have one more assertion. Neither can be written with the old single flag, so they were not run against the old code.

**Attack.** An independent review only read the fix and its tests, and found nothing.

**Commits.** c3e9ba8.
