# salary-in-lost-history: a rejected salary was paid as $0 again if the ledger could not show its input
**State:** fixed

**Found by.** The author of the fix of [dropped-abandonment-counts-as-checked](dropped-abandonment-counts-as-checked.md), as what that fix left.
An independent tester then reached it on a ledger with all its history, through a provider whose HTTP 429 had a JSON body that the command line takes for "no such receipt".

**How it showed.** Another program set a salary that is rejected, and paid it without a check. The ledger then had no receipt of that salary. The next run paid $0 and said that it was done. That breaks Y24.

**Cause.** A verdict needs the input, which only the transaction that set it holds. Some ledgers keep no old transactions or logs (geth indexes transactions for about a year), and an old block can be damaged.
To refuse such a salary would stop an honest firm's payday once its hires are a year old, so both clients passed it over if it had been paid before.

**Fix.** They open it instead, as the employer may. If it is zero, it counts as rejected, and must be set again. One that was never paid still holds up the run, and so does [any failure that may pass](rate-limit-counts-as-lost-history.md).

**Cost.** Where history is lost, a pay waits for the key nodes, and the page asks for one more signature. A salary of $0 that was meant is then called rejected too, until it is set again.
If the employer's right to read a salary cannot be found either, the pay stops until that salary is set again.

**Test.** `a_rejected_salary_that_was_paid_before_is_named_although_the_ledger_has_lost_its_input`, in `e2e/files.rs`, was expected to fail. It now passes, and also wants the worker named. Its twin in `apps/web/test/periods.test.ts` failed without the fix.
Replaced: the page's three cases of "… history holds up only a salary that was never paid" had a salary of $0, which is now refused. They have one cent, and the same assertions.

**Attack.** An independent tester reran the provider's refusals. The three kinds that had paid $0 now exit with 4 and name the salary, and the other eight stop the pay.
With old receipts lost (150 workers) or old logs pruned (3), both clients paid the honest salaries in full and refused the rejected one. Once it was set again, the command line paid it.
With one of four key nodes paused the pay went on, and with two it stopped with exit 6. A salary of $0 that was meant was refused, with the wrong advice to make up for its earlier run, and was paid once it was set again.
The tester checked the three replaced cases: only the amount changed, they are as strict, and they pass.
**Found, and not fixed** (2 of 2): another program paid a rejected salary twice and then set it again, and the logs of the block that had set it were pruned. `payroll abandon` of the second run then exited with 0 and named nobody, which breaks Y24. The old salary's handle is lost, so nothing is opened. No further $0 is paid. By reading, the page has the same gap.

**Commits.** c6322b9.
