# frozen-credit: any rise of a rate froze every borrower's credit

**State:** fixed

**How it showed.** With a salary of $4,200, a limit of $500 and a debt of $100, the state tax rose from 5% to 5.1%. The pay repaid $99.84, and every advance was refused until the pay after.

**Cause.** The contract knew only that the limit had fitted the old rates, and scaled the repayment down to be safe.

**Fix.** `payroll rates` proves each borrower's limit at the new rates, with the proof of [negative-net](bug-negative-net.md), before it changes them. It looks again afterwards, for whoever drew for the first time meanwhile. Letting `setRates` merely state that all limits fit would have brought negative-net back.

A debt can still take two pays if its worker's first draw, the change and a pay all land between those two looks, or if another client raises the rates without proofs. Running `payroll rates` again cures that.

**Cost.** A rise of the rates takes a proof, 444,000 gas, for each worker who has drawn under its present terms or whose salary was changed under its present limit. For 45 borrowers it took 7.2 s, with blocks of 250 ms, and the next pay repaid all 45 debts whole.

**Test.** `terms::a_rise_of_the_rates_that_every_limit_fits_freezes_nobodys_credit`, which is the first case: it passes, and now also holds the repayment. `test_aCoverAtTheNewRates…`. The model in `payroll-under-faults` now fails a pay that covers a whole debt and does not repay it.

**Attack.** Not yet attacked.
