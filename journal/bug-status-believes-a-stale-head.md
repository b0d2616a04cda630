# status-believes-a-stale-head: one stale backend made `veilpay status` call a healthy network down
**State:** fixed

**Found by.** An independent tester of the fix of [silent-after-a-restore](bug-silent-after-a-restore.md), which caused it.

**How it showed.** Behind a load balancer that sent 30% of calls to a stopped backend, 10 of 40 runs said that every node held blocks that the ledger lacks, and exited 6. That breaks D4.

**Cause.** `status` read the head once more after the nodes had answered, and believed that one answer.

**Fix.** It goes on asking until a head covers what the nodes hold final, for as long as it gives a node to catch up.

**Cost.** When the ledger has really gone back, `status` takes 10 s longer.

**Test.** `a_stale_backend_does_not_make_the_nodes_seem_ahead_of_the_ledger`, which failed without the fix.

**Attack.** The same tester, on df7f49e: with none, 10% and 30% of calls going to the stopped backend, 120 runs of 120 exited 0. A ledger that had gone back by 16 s still gave 6.
It found a gap. If the ledger has gone back by less than the 10 s, it regains the height with other blocks while `status` waits. `status` then exits 0 on the nodes' earlier answers, just as they halt with 7 (3 times of 3).
