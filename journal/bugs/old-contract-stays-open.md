# old-contract-stays-open: a moved firm's old contract still obeys its employer

**State:** partly fixed

**Found by.** The author of the first fixes to the move, who listed it.

**How it showed.** `grant-auditor` at the old address asked no second approver. A program that calls the old contract directly can hire there again and pay days that the new firm pays too. Its dismissal can be lost if it lands just as the move closes the firm.

**Cause.** The old contract cannot be changed, locked or handed to another key.

**Fix.** `grant-auditor` refuses at the old address if the new firm has a second approver. At the new address it grants an earlier run once that approver has signed. The new firm refuses to pay a worker for days that overlap a period of the old one, under any usual name of a month, a week or a quarter.

A run with no name, or one such as `sprint-four`, has no days to compare. But the old firm can pay only after hiring again, which raises the version of its terms, and every moved firm has stored the version that it moved at. Once they differ, a worker whose latest pay was in the old firm is a Check. We first meant to record the block of the move, which firms that have moved already would have lacked.

**Cost.** One more call in a moved firm's review. A hire in the old firm before the new one's first pay raises the Check for everyone, once. Until the code is released, a worker who was also dismissed there again goes unnoticed.

**The old contract itself cannot be closed.** We looked for a state from which the old contract can never pay. An unfinished run can be abandoned, the highest run number leaves the lower ones, an exhausted treasury can be restarted, and rates can be set again. So whoever has that key can always pay there, as it could in a firm that it creates anew. That contract keeps only books, and moves no money.

**Test.** `earlier_pay_is_found_after_a_recovery_and_a_handover_and_is_granted_only_with_the_approver` and `no_day_is_paid_again_unasked_that_another_program_has_paid_in_the_old_firm_since_the_move` in `e2e/clerks/moved.rs`.

**Still open,** by an independent review. Any later payment in the new firm clears the Check, even one that was reviewed before the old firm paid.
