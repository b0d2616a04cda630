# frozen-credit: any rise of a rate froze every borrower's credit

**State:** fixed

**Found by.** An independent review of b897c52, which looked at payroll and the contracts.

**How it showed.** With a salary of $4,200, a limit of $500 and a debt of $100, the state tax rose from 5% to 5.1%. The pay repaid $99.84, and every advance was refused until the pay after.

**Cause.** The contract knew only that the limit had fitted the old rates, and scaled the repayment down to be safe.

**Fix.** `payroll rates` proves every limit at the new rates, with the proof of [negative-net](negative-net.md), before it changes them. Letting `setRates` merely state that all limits fit would have brought negative-net back.

A debt can still take two pays if another client raises the rates without proofs. Running `payroll rates` again cures that.

**Cost.** A rise of the rates takes a proof, 444,000 gas and 0.31 core-seconds of quota, for each worker with a limit. That is a little more quota than paying that worker. For 400 of them it took 21 s on a busy machine; larger firms were not measured. Confirmed proofs last, so a command that is run again sends only the rest. Proofs beyond the quota are best effort, so on a busy network a firm without enough of it may have to wait, or ask for more, before its rates can rise. The command does not warn of that.

**Test.** `terms::a_rise_of_the_rates_that_every_limit_fits_freezes_nobodys_credit`, which is the first case: it passes, and now also holds the repayment. `test_aCoverAtTheNewRates…`. The model in `payroll-under-faults` now fails a pay that covers a whole debt and does not repay it.

**Attack.** An independent review broke the first version, which proved only the limits that were in use and looked again after the change. It held the change up until a worker had drawn for the first time, and then killed the command. The pay repaid $99.84, and the next advance was refused, as in the first case. A rise now proves every limit beforehand, and the second look is gone: the change names the version of the terms, so no limit can be missed. `terms::a_first_advance_and_a_pay_on_either_side…` failed before that, and passes. So does `payroll-under-faults` on seed 5813 without faults, which had 64 proofs.

A second review attacked that repair on real nodes, with 301 workers who all had limits. It killed the command after 9 s, ran it again, and dismissed a worker meanwhile. Then it raised the rates again with a quota of one core-second. Each rise took 38 s, the pay repaid the debt whole, and the next advance was drawn. With the full pad, 111 workers and that quota, a rise took 29 s. With `--timeout 5` it exited 5 and left the rates as they were. It did not try a busy network. By reading, no worker can make the change stale or shrink a cover.

It found one fault. During an unfinished run, the command sent all its proofs before the contract refused the change, and so took the quota that the run needed. It now refuses first, with exit 3 where it was 4. `terms::a_rise_of_the_rates_takes_no_quota…` failed before that. A further independent review read that repair against the contract, and ran its test again. It played no new case. The command refuses on the contract's own condition, after it has waited for the key's earlier transactions, so it refuses nothing that the contract would have taken when the command began.
It also ran `a_change_of_salary_that_is_cut_off_says_that_its_outcome_is_unknown`, which has one more cut and the same assertion. Its longer time-out only decides when the command gives up, so the test is as strict.

It also checked the two tests that the first review changed. That of the tax grant is stricter. That of a salary change which is cut off no longer demanded exit 8 after `confirmCover`, and now does again. The cuts that first wait for the key nodes get 15 s in place of 5, so that a busy machine still reaches them.

**Commits.** 466e86c, aa8b3ff, 1424993.
