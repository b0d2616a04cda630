# grant-tax-misses-a-recovered-worker: a grant left out a recovered worker's earlier pay
**State:** fixed

**Found by.** An independent test of payroll.

**How it showed.** `grant-tax` with the worker's present address exited 0, and the authority was refused.

**Cause.** The old firm was asked about the address in the file, which it never knew.

**Fix.** `Firm::paid_before_move` resolves each address to the one that was hired.

**Test.** `earlier_pay_is_found_after_a_recovery_and_a_handover_and_is_granted_only_with_the_approver`, in `e2e/clerks/moved.rs`.
