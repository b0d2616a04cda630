# status-forgets-ahead-after-one-error: one failed read decided what `veilpay status` said
**State:** fixed

**Found by.** An independent tester of the fix of [status-believes-a-stale-head](status-believes-a-stale-head.md), which made it likelier.

**How it showed.** A balancer failed 1% of calls. After a ledger had gone back, 8 of 32 runs exited 0. On a healthy network, 1 of 48 called the ledger down. That breaks D4.

**Cause.** Each series of reads ended at its first error. The last series then called no node ahead, and the first called the ledger down.

**Fix.** A failed read is passed over. The ledger is down if no read succeeds at the start, or the last one of the wait fails.

**Cost.** If the ledger dies while `status` watches it, the verdict comes only after `--wait`.

**Test.** `status_does_not_wait_for_a_ledger_that_went_back_to_regain_its_height` now fails every fourth read too, and failed without this fix. Its short chain lasts for 80 reads, where it was 60, since `status` now makes 20 more.

**Attack.** An independent tester reran the case. After the ledger went back, all 64 runs said so, with 1% and with 20% of calls failing. On a healthy network 48 of 48 passed with 1% failing, and 47 of 48 with 5%: the check of the contracts does not repeat a failed read. Behind a limit of 10 or 15 calls a second, 8 of 16 runs still passed a ledger that had gone back, since the last 20 reads can all be refused at once. That was reported with [status-trips-a-rate-limit](status-trips-a-rate-limit.md).

The tester also read the change to the test. It still catches the first bug's 100 reads. But 90 allows ten more spare reads than 60 did, and 80 would be as strict. That was reported too.

**Commits.** 901c382.
