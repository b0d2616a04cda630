# grant-tax-skips-the-approver: the first run of grant-tax disclosed a year at once
**State:** fixed

**Found by.** An independent test of payroll.

**How it showed.** In a moved firm with a second approver, the run that should only write a proposal exited 0, and the outsider read the year. That breaks Y19.

**Cause.** Workers who were paid only before the move made no step, and a job without steps needs no approver. Nor did an approval of other workers say which of those were in the file.

**Fix.** The shared client adds a step that names them by a hash. Both fronts grant in the old firm only once that step is final. So the page now grants that part too, which it used to leave out.

**Cost.** One more transaction. The old contract knows no approver, so an employer who means to can still grant at the old address.

**Test.** `earlier_pay_is_found_after_a_recovery_and_a_handover_and_is_granted_only_with_the_approver`, in `e2e/clerks/moved.rs`.
