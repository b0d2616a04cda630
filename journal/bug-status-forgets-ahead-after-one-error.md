# status-forgets-ahead-after-one-error: one failed read decided what `veilpay status` said
**State:** fixed

**Found by.** An independent tester of the fix of [status-believes-a-stale-head](bug-status-believes-a-stale-head.md), which made it likelier.

**How it showed.** A balancer failed 1% of calls. After a ledger had gone back, 8 of 32 runs exited 0. On a healthy network, 1 of 48 called the ledger down. That breaks D4.

**Cause.** Each series of reads ended at its first error. The last series then called no node ahead, and the first called the ledger down.

**Fix.** A failed read is passed over. The ledger is down if no read succeeds at the start, or the last one of the wait fails.

**Cost.** If the ledger dies while `status` watches it, the verdict comes only after `--wait`.

**Test.** `status_does_not_wait_for_a_ledger_that_went_back_to_regain_its_height` now fails every fourth read too, and failed without this fix. Its short chain lasts for 90 reads, where it was 60, since `status` now makes 20 more.

**Attack.** Not yet attacked.
