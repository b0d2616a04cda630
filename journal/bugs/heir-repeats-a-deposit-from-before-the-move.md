# heir-repeats-a-deposit-from-before-the-move: a new employer's plain deposit counted twice

**State:** fixed

**Found by.** An independent test of the fix of [move-and-a-new-key](move-and-a-new-key.md).

**How it showed.** After a move and a handover, `fund 100000` without a reference counted again.

**Cause.** The key of such a deposit follows from a signature of its amount, so it cannot be carried.

**Fix.** A moved firm's new employer must give each deposit in the books a reference.

**Test.** `earlier_pay_is_found_after_a_recovery_and_a_handover_and_is_granted_only_with_the_approver` in `e2e/clerks/moved.rs`.
