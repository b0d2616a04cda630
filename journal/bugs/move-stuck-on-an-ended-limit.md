# move-stuck-on-an-ended-limit: a move was refused for limits that it had ended itself

**State:** fixed

**Found by.** An independent test of the first fixes to the move.

**How it showed.** While a move waited for a debt, the old firm took higher rates. The move then asked to lower limits that were zero there.

**Cause.** The new firm keeps the limits of the first try, and the old one no longer checks anything against them.

**Fix.** `rates` and `salary` hold the change against those limits, and refuse as they would without a move. If another program makes it, the move lowers the limit to the net salary, and says so. Lowering alone was tried first: the next pay then no longer covered the debt, so the move had to wait for another period.

**Test.** `no_change_while_a_move_waits_leaves_it_stuck_on_a_limit` in `e2e/clerks/moved.rs`.
