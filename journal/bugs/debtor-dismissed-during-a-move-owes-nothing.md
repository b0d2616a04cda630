# debtor-dismissed-during-a-move-owes-nothing: the new address denied a debt, and called it closed

**State:** fixed

**Found by.** An independent test of the fix of [moved-firm-denies-a-leaver](moved-firm-denies-a-leaver.md).

**How it showed.** The debtor whom a move waited for was dismissed. At the new address `debt` denied it, and `close-debt` exited 0 and closed nothing.

**Cause.** The old firm was asked only about those whom the new one had never hired, and the move's first try had copied him.

**Fix.** Both commands name the old address while it has the debt.

**Test.** `a_debtor_who_left_during_a_move_still_owes_and_a_spare_gets_the_years_before_a_gap` in `e2e/clerks/moved.rs`.
