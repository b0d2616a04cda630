# move-stuck-on-an-ended-limit: a move was refused for limits that it had ended itself

**State:** fixed

**Found by.** An independent test of the first fixes to the move.

**How it showed.** While a move waited for a debt, the old firm took higher rates. The move then asked to lower limits that were zero there.

**Cause.** The new firm keeps the limits of the first try, and the old one no longer checks anything against them.

**Fix.** The move lowers such a limit to the net salary, and says so. Nobody could draw under a higher one. Refusing the change in the old firm would not have stopped another program.

**Test.** `a_limit_that_no_longer_fits_when_a_move_goes_on_is_lowered` in `e2e/clerks/moved.rs`.
