# move-loses-statement-lines: statements of a moved firm had only the gross and the taxes
**State:** fixed

**Found by.** Its author, who listed it as a limit.

**How it showed.** For workers who were paid before a move, that year's statement had no retirement savings and no net.

**Cause.** The old contract shows its employer four of a worker's sums, and cannot be changed.

**Fix.** Every old payment is a multiple of its run's rates. So the savings follow exactly from the four sums, unless two sets of rates differ in a way that no tax shows (`retirement_of`), and the net follows from those five. Both fronts use that function.

**Cost.** If the rates ever changed, the employer also opens the old runs' totals. If only the retirement rate changed, it also reads the old runs' logs, and opens the salaries that they paid. Debts of former staff stay at the old address, where `debt` and `close-debt` work: the treasury that moved has been charged with them.

A handover now [carries](../a-moved-firm.md) those lines, so the next employer has all that the former had.

**Where only the retirement rate changed,** the employer can still read the salary in each payment. The bonuses add up to a known sum for each worker and for each rate, which often settles them (`retirement_by_runs`). It cannot always. Let Ann get a bonus of $100 in January and Bob one in February, and let only the retirement rate change between. Swap the two bonuses, and every value that the old contract can grant its employer stays the same: salaries, totals, and each worker's gross and taxes. Their savings differ. So no program can work them out from the ledger alone. The cells are then empty, and a warning asks for the old pay files. `statements --old-file` finds each file's runs by their keyed fingerprints, and seals the result in the new firm, so that the pages and later employers have it too.

The other cure, that each worker seals its lines for the employer, would have waited for former staff.

**Test.** `earlier_pay_is_found_after_a_recovery_and_a_handover_and_is_granted_only_with_the_approver` and `a_statement_has_the_savings_of_a_year_in_which_only_their_rate_changed`, in `e2e/clerks/moved.rs`. The unit tests of `payroll-rules/src/withholding.rs` have the changes of rates.
