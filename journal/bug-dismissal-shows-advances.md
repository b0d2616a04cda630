# dismissal-shows-advances: an employer could read a worker's advances for a ten-thousandth of their sum

**State:** fixed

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

**Attack.** Not yet attacked.
