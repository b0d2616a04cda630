# store-move-hangs-on-a-read-error: one failed read hung a store's move for good

**State:** fixed

**Found by.** An independent test of disk faults.

**How it showed.** After one EIO in a new segment, the operator neither went on nor ended.

**Cause.** The read waited for a repair, and repairs begin only after the move.

**Fix.** During a move the pack is read once more. If it is really damaged it is given up, and the next start moves it again from the old store.

**Test.** `a_move_that_meets_damage_in_its_new_packs_waits_for_no_repair_and_the_next_start_loses_nothing`.
