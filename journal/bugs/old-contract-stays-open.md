# old-contract-stays-open: a moved firm's old contract still obeys its employer

**State:** fixed

**Found by.** The author of the first fixes to the move, who listed it.

**How it showed.** `grant-auditor` at the old address asked no second approver. A program that calls the old contract directly can hire there again and pay days that the new firm pays too. Its dismissal can be lost if it lands just as the move closes the firm.

**Cause.** The old contract cannot be changed, locked or handed to another key.

**Fix.** `grant-auditor` refuses at the old address if the new firm has a second approver. At the new address it grants an earlier run once that approver has signed. The new firm refuses to pay a worker for days that overlap a period of the old one, under any usual name of a month, a week or a quarter.

A run with no name, or one such as `sprint-four`, has no days to compare. So the new firm stores the block in which its first day was given, and a worker whom the old firm has paid since is a Check in every review. Only `correct-move --paid-until` ends that, by saying how far the old firm has paid.
A firm that 0.2.0 moved has no such block. But the old firm can pay only after hiring again, which raises the version of its terms, and that firm has stored the version. Once they differ, it asks about everyone whom the old firm ever paid.

At first any later payment in the new firm cleared the Check, since it had needed a yes. An independent review showed why that is wrong: the payment may be a bonus, or for other days, or reviewed before the old firm paid. We then weighed a Check that lasts a year, but nothing showed which old pay came after the move.

**Cost.** A call for each worker in a moved firm's review. A firm whose old contract was used needs one `correct-move`. Until the code is released, a worker who was also dismissed there again goes unnoticed.

**The old contract itself cannot be closed.** We looked for a state from which the old contract can never pay. An unfinished run can be abandoned, the highest run number leaves the lower ones, an exhausted treasury can be restarted, and rates can be set again. So whoever has that key can always pay there, as it could in a firm that it creates anew. That contract keeps only books, and moves no money.

**Test.** `earlier_pay_is_found_after_a_recovery_and_a_handover_and_is_granted_only_with_the_approver` and `no_day_is_paid_again_unasked_that_another_program_has_paid_in_the_old_firm_since_the_move` in `e2e/clerks/moved.rs`. The second failed for March before the Check was made to last. `test_onlyANewFirstDayAccountsForThePredecessorsLaterPay` holds the block, and `test_aFirmThatEarlierCodeMovedDoubtsAllOldPayOnceItsPredecessorHires` a firm that has none.
