# unchecked-store-says-computed: a dropped block's handles could be called computed until the store was checked

**State:** fixed

**Found by.** [A review of the first store](store-holes.md), by reading.

**How it showed.** It was never seen.

**Cause.** In that store, a dropped block's values were found by a list, which damage could lose.

**Fix.** None was needed any more. Since the store was rewritten, a loose value names its own block, and counts as computed only while the operator holds that very block. The row outlived its cause.

**Test.** `a_restart_does_not_revive_a_payment_or_a_value_of_a_dropped_block` holds that with all tables lost. It needs no new code to pass.
