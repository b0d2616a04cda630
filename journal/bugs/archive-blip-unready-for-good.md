# archive-blip-unready-for-good: one failed read of the archive left a node unready until its restart
**State:** fixed

**Found by.** An independent test of the ledger.

**How it showed.** `/readyz` said "damaged" 75 s later.

**Cause.** Damage was noted once, for good.

**Fix.** The node reads that record again each second, and then all that follow it.

**Test.** `a_node_outlasts_an_archive_that_is_away_at_its_start_and_later_hangs`.
