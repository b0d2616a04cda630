# status-outwaits-a-short-rollback: `veilpay status` waited until a ledger that had gone back was as high again, and passed
**State:** fixed

**Found by.** An independent tester of the fix of [status-believes-a-stale-head](status-believes-a-stale-head.md), which caused it.

**How it showed.** An old folder was put back that lacked 4 to 7 s of blocks. `status` exited 0, and within 2 s every node had halted. That breaks D4.

**Cause.** To get past stale backends, it asked for the head for up to 10 s. That gave the short chain time to grow.

**Fix.** It asks 20 times, with no pause.

**Cost.** With half of all calls going to a stale backend, one run in a million still calls the nodes ahead.

**Test.** `status_does_not_wait_for_a_ledger_that_went_back_to_regain_its_height`, which failed without the fix.

**Attack.** An independent tester reran the case with 5 s of blocks missing, and started `status` every 0.4 s. The 13 runs while the chain was short said that the nodes were ahead, and the 11 after the nodes halted failed too. One run between them exited 0, about 0.3 s before the first node ended. So `status` can still pass in the moment between the chain regaining its height and the nodes noticing.

**Commits.** 0d7c361.
