# move-forgives-a-deficit: a move turned a treasury below zero into zero
**State:** fixed

**Found by.** An independent test of payroll.

**How it showed.** A firm at -$3,000 moved with exit 0, and had $0.

**Cause.** A deposit cannot be negative, and the move skipped it when the conversion failed.

**Fix.** One step sets the treasury and deducts the deficit. It always makes both calls, so the ledger does not show the sign. `correct-move --deficit` books what 0.2.0 left out, once, after checking the amount against the old firm. That is not automatic, because the employer may have restated the treasury since.

**Cost.** One more input for each move.

**Test.** `a_move_carries_ended_limits_a_deficit_and_references_and_no_day_is_paid_twice`, in `e2e/clerks/moved.rs`.
