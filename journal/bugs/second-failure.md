# second-failure: a leader that froze while a replica copied from it stopped blocks for 16 s
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the bundled ledger.

**How it showed.** Blocks resumed after 16 to 18 s, where a killed leader cost 3 to 5 s.

**Cause.** The copy waited 15 s for the frozen leader, and only one copy runs at a time.

**Fix.** When a source has been silent for a second, the other replica is asked too, and whichever answers is asked first from then on. Blocks still wait for the rest of the copy. That cannot be avoided:
with the leader gone and one disk empty, only one disk has the chain, and a block needs two.

**Cost.** On a link so slow that a reply takes over a second, both replicas send it.

**Test.** `damage::a_copy_does_not_wait_for_a_source_that_has_gone_silent`. The first case, `schedules.py second-failure`, held once: blocks resumed after 3.3 s.

**Attack.** An independent review read it, and found no fault. The random rounds of [lost-raft-files](lost-raft-files.md) also copied from peers that lacked the blocks.

**Commits.** cd32ae8.
