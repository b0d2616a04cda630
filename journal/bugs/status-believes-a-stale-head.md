# status-believes-a-stale-head: one stale backend made `veilpay status` call a healthy network down
**State:** fixed

**Found by.** An independent tester of the fix of [silent-after-a-restore](silent-after-a-restore.md), which caused it.

**How it showed.** Behind a load balancer that sent 30% of calls to a stopped backend, 10 of 40 runs said that every node held blocks that the ledger lacks, and exited 6. That breaks D4.

**Cause.** `status` read the head once more after the nodes had answered, and believed that one answer.

**Fix.** It asks up to 20 times, until a head covers what the nodes hold final. At first it asked for 10 s, which [caused another bug](status-outwaits-a-short-rollback.md).

**Cost.** When the ledger has really gone back, `status` makes 19 more calls.

**Test.** `a_stale_backend_does_not_make_the_nodes_seem_ahead_of_the_ledger`, which failed without the fix.

**Attack.** The same tester, on df7f49e: with none, 10% and 30% of calls going to the stopped backend, 120 runs of 120 exited 0. A ledger that had gone back by 16 s still gave 6.
It found a gap. If the ledger has gone back by less than the 10 s, it regains the height with other blocks while `status` waits. `status` then exits 0 on the nodes' earlier answers, just as they halt with 7 (3 times of 3).

A second independent tester also reran the first case at df7f49e. All 120 runs exited 0, and so did 32 with 60% of calls going to the stale backend. With 90%, 23 of 32 exited 6, and one of those called nodes ahead.
After a real restore, all 80 runs called the nodes ahead. That tester found three ways in which `status` still answered wrongly:
- One failed read ends the asking, and then no node is called ahead. This fix makes that likelier, since it reads about 100 times. After a real restore, with 1% of calls answered by 502, 23 of 64 runs exited 0.
- A stale first answer makes a ledger that stands still seem to seal. With 30% of calls going to the stale backend, 12 of 64 runs exited 0. This is older than the fix.
- One failed read of the heights makes it say that a healthy ledger seals no blocks: 3 of 96 runs, with 1% of calls answered by 502. This is older too.

**Commits.** 85dae0c.
