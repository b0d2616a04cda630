# hung-disk-keeps-the-lead: a leader whose disk hung kept its standby out

**State:** fixed

**Found by.** An independent test of the operators.

**How it showed.** The leader computed nothing, and answered 200 to `/readyz` and `/v1/leader`. Reads timed out, and `veilpay status` exited 0.

**Cause.** The coordinator claimed the lead while blocks came, and only other threads touch the disk.

**Fix.** The store notes a deadline for each read of values, write and sync. While one is overdue the operator is stalled: it does not claim the lead, is not ready, and `status` names it. That covers a read that waits for a repair.

**Cost.** Two short locks for each read of values, unmeasured. A takeover comes 10 s after a read or write hangs, or 30 s if only syncs do.

**Test.** `a_leader_whose_disk_hangs_yields_and_is_not_ready_until_the_disk_answers`.
