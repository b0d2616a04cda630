# dismissal-shows-advances: an employer could read a worker's advances for a ten-thousandth of their sum

**State:** partly fixed. [An employer can still read an advance at no cost](../../testing/open-bugs/contracts/dismissal-shows-advances.md).

**Found by.** An independent review of the fix of [employer-reads-advance](employer-reads-advance.md).

**How it showed.** The threat model said that reading a debt by a dismissal costs the whole of it. In an independent review Ann drew $612.34. The employer proved that a pay covers 99.99% of her limit, paid her, dismissed her, closed the debt and hired her again. It lost six cents, and the debt that it read was exactly a ten-thousandth of her advances. A rise of the rates by a basis point, sent without proofs, left as little.

**Cause.** An instalment is a public share of all that was drawn, since the cipher cannot compare. What is left is therefore a public share too, and the employer chooses it. A dismissal charges the debt to the treasury (Y16), which the employer can open (Y11).

**Fix.** Instalments count only once the last is paid. Until then the debt stays all that was drawn, and a dismissal hands the instalments back to the worker's balance and charges that whole. So the employer reads nothing, or loses exactly what it reads. A pay no longer computes, stores and grants the rest of a debt.

Four other designs were weighed, and not built:

- **No instalments.** A salary that fell under a debt would never repay it, against Y15.
- **Instalments of a fixed amount.** The employer would add them to the rest, and have the sum. Comparing would not help.
- **Charging the rest of the limit** in place of the rest of the debt hides everything, but a draw of one cent could cost the employer nearly the whole limit.
- **Secret parts**, into which the worker splits its debt, would keep the employer's loss lower. They add two inputs to a draw for each part, against Y26's core-second, and a pay that covers less than one part would repay nothing.

**Cost.** An employer who dismisses a worker during instalments is charged the whole debt, where it was charged the rest. The worker has more and owes more by the same amount, so the employer loses more only if it writes the debt off, and never more than was drawn. Only the employer's own change of salary or rates starts instalments, and `payroll salary` says what a dismissal would then do. What was handed back is in the worker's balance on the ledger, but the clients show a balance only on a payslip, so only after a new hire.

| Gas, in `Gas.t.sol` | Before | After |
|---|---|---|
| A dismissal during instalments | 172,712 | 355,439 |
| What an instalment adds to a payment | 107,895 | 44,196 |
| The dearest batch of 23 | 15,697,488 | 14,227,442 |
| Settling an advance | 469,796 | 469,861 |

Payroll has 24,472 bytes of code, of the 24,576 allowed. Its ABI is the same, but `Worker.owed` no longer falls with each instalment.

**Test.** In `Debts.t.sol`, `test_aDismissalBeforeTheLastBasisPointCostsTheWholeDebt` is the first case, which now costs $612.34. `testFuzz_noInstalmentsMakeADebtCheaperToRead` plays any draw and any shares, and `test_instalmentsThatWereHandedBack…` follows the money through a new hire. All three fail without the fix. `test_theDearestDismissalFits…` holds the gas.

Replaced tests: `test_aDismissalShowsNothingOfWhatPaysHaveRepaid` asked only that the loss differ from one number, which whole percents would have satisfied. `a_debt_that_is_larger_than_the_pay…` in `e2e/employer.rs` asserted the rest, $1,740. It now asserts the whole $2,000, and the balance after a new hire. The tests in `Debts.t.sol` and `Covers.t.sol` that opened `owed` for the rest now take its unpaid share. The books of `testFuzz_everyAdvanceLeavesTheTreasuryExactlyOnce` and the model of `payroll-under-faults` follow the new rule.

That program seldom dismisses anyone during instalments: seed 4712 kept every promise for 240 s without doing so. In a copy that cut the salary and paid before each dismissal, the new model agreed with every figure, and the old one differed on 80. Neither run had faults on nodes.

**Attack.** An independent review wrote `Histories.t.sol`, which plays 47 random steps of one worker against plain books: salaries, rates, limits, partial proofs, draws that settle late, pays, new years, dismissals, closings, new hires and grants. After each step it compares the treasury, the balance, the headroom and the debt, and each payslip's net, year to date and balance. It also asks who may read them. In 2,000 histories no money appeared or vanished, no dismissal reverted, and neither the employer nor an outsider could read a balance, a net pay or a debt that was not charged in full. The test fails when the instalments are not handed back, and when the wrong share is.

By reading, no cheaper way to an advance is left. Only the employer's changes of a limit under a debt raise the bound of what is handed back, and it would take 29 million of them to block a dismissal. The price stays one in the books: an employer whose worker hands the debt back has lost nothing. The model of `payroll-under-faults` follows the rule (read), and the replaced tests are as strict as before. Both planted bugs that patch Payroll still fit, with 24,488 and 24,421 bytes.

One thing was untrue. The dismissed worker's last payslip lists an instalment as repaid, and the page said only that there is no credit limit. It now says that all advances are owed and that instalments went back, which `the employer reads a dismissed worker's debt…` in `apps/web/test/story/workers.ts` asserts. It shows no amount. A second review read that notice against the contract, and it held: only a dismissed worker with a debt can see it, and every such dismissal hands the instalments back. It goes when the employer closes the debt.

**Why the rest stays.** All that was sent to a firm can be paid out (T7). Once a debtor has left, the employer can take out its deposits less gross pay less the debt, and it knows the first two. So it learns the debt in any design in which it bears it, and Y11, Y16, N24 and N33 promise that it does. No contract can make that cost anything, since the employer sets every later pay, at the worker's old address or a new one. These were weighed, and not built:

- **A debt that stays sealed for some weeks, and that a new hire takes up again.** The employer waits, reads, hires and deducts as before. Meanwhile the treasury lacks a figure that those four promises name. Only a way for a leaver to repay would turn the wait into privacy, and a firm that only keeps books has no money to repay with.
- **A new hire that needs the worker's consent.** The debt is read by then, and the worker must choose between that and its job.

The manual no longer says that the price deters anyone.

**Commits.** 8885beb, 4b39de7.
