# move-reuses-run-numbers: each run after a move hid one from before it

**State:** fixed

**Found by.** An independent test of the first fixes to the move.

**How it showed.** `totals --run 1` and `payslip --run 1` showed January, and after the new firm's first pay, February.

**Cause.** The new contract counted from 1, and the old firm was asked only for a number that the new one lacked.

**Fix.** The contract numbers a run on from the old firm's latest. `pay --run` refuses a number that the old firm has. Where 0.2.0 has left two runs with one number, a command names both and refuses.

**Test.** `a_moved_firm_knows_those_who_left_before_the_move` in `e2e/clerks/moved.rs`.
