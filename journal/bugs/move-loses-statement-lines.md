# move-loses-statement-lines: statements of a moved firm had only the gross and the taxes
**State:** partly fixed

**Found by.** Its author, who listed it as a limit.

**How it showed.** For workers who were paid before a move, that year's statement had no retirement savings and no net.

**Cause.** The old contract shows its employer four of a worker's sums, and cannot be changed.

**Fix.** Every old payment is a multiple of its run's rates. So the savings follow exactly from the four sums, unless two sets of rates differ in a way that no tax shows (`retirement_of`), and the net follows from those five. Both fronts use that function.

**Cost.** If the rates ever changed, the employer also opens the old runs' totals. The cells stay empty where only the retirement rate changed among those runs. The worker's own `payslip --year` has every line. Debts of former staff stay at the old address, where `debt` and `close-debt` work: the treasury that moved has been charged with them.

A handover now [carries](../a-moved-firm.md) those lines, so the next employer has all that the former had.

**What is left, and why.** Let Ann get a bonus of $100 in January and Bob one in February, and let only the retirement rate change between. Swap the two bonuses, and every value that the old contract can grant its employer stays the same: salaries, totals, and each worker's gross and taxes. Their savings differ. So no program can work them out from the ledger alone. The cells are empty, and a warning says where the figures are.

Two fixes are left to try: the employer supplies its old pay files, which each run's keyed fingerprint verifies, or each worker seals its lines for the employer.

**Test.** `earlier_pay_is_found_after_a_recovery_and_a_handover_and_is_granted_only_with_the_approver`, in `e2e/clerks/moved.rs`. The unit tests of `payroll-rules/src/withholding.rs` have the changes of rates.
