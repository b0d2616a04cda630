# replaced-salary-in-lost-logs: a past pay of $0 was not named once its salary was replaced and its logs were pruned
**State:** fixed

**Found by.** An independent tester of the fix of [salary-in-lost-history](salary-in-lost-history.md), which did not cause it.

**How it showed.** Another program paid a rejected salary in two runs, and then set it again. The ledger had pruned the logs of the block that set the old one. `payroll abandon` of the second run exited 0 and named nobody. That breaks Y24. By reading, the page does the same.

**Cause.** A payment names the block that set its salary, and only that block's logs name the handle. Without them there is nothing to verify or to open, and a salary that was paid before is passed over.

**Fix.** Both clients name such a payment as one that could not be checked, under a heading of its own, and the command exits 4. They do so after they have paid or abandoned the run.
To fail before would keep an honest firm from ever paying the rest of a run, once it has raised an old salary on such a ledger. A salary's first payment is named in the same way. It used to end the check with the ledger's error, which hid the run's other rejections.

**Cost.** On such a ledger an honest firm is told the same, whenever it goes back to a run whose salary it has replaced since. Later runs are not affected.
Only a change of the contract could tell the two apart: `Paid` would have to carry the salary's handle.

**Test.** `a_salary_that_was_paid_as_zero_is_named_although_it_was_replaced_and_its_logs_are_lost`, in `e2e/files.rs`, was expected to fail. It now passes, and also wants the worker named. Its twin in `apps/web/test/periods.test.ts` fails without the fix.
