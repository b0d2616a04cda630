# moved-firm-denies-a-leaver: the new address denied pay and debts from before the move

**State:** fixed

**Found by.** An independent test of the first fixes to the move.

**How it showed.** A leaver "was never hired", and owed nothing. `register` and `grant-auditor` said that nobody was paid in a run that `totals` showed.

**Cause.** Each command asked the old firm in its own way, or not at all.

**Fix.** A leaver's `payslip` opens at the new address, and `debt` names the old one. Every command [finds a run in one way](../a-moved-firm.md): `grant-auditor` grants an earlier run, and `register` and `reverse` say that the old contract has neither.

**Test.** `a_moved_firm_knows_those_who_left_before_the_move` and `earlier_pay_is_found_after_a_recovery_and_a_handover_and_is_granted_only_with_the_approver`, in `e2e/clerks/moved.rs`.
