# replicas-cannot-restore: three replicas could not start from a backup
**State:** fixed

**Found by.** An independent test of the ledger.

**How it showed.** The error and the manual said to deploy anew.

**Cause.** Only a lone node filled lost heights, since replicas that each did so would differ.

**Fix.** The replica in seat 0 does it, and the others copy its blocks. Another seat that is restored gives no status until a peer has more blocks than it, or empty replicas would go on from its copy and void nothing.

**Test.** `replicas_that_have_all_lost_their_disks_go_on_from_a_backup_in_seat_0`, and the drill in `clerks/restoring.rs`.
