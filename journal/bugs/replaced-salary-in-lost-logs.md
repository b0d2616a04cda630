# replaced-salary-in-lost-logs: a past pay of $0 is not named once its salary is replaced and its logs are pruned
**State:** open

**Found by.** An independent tester of the fix of [salary-in-lost-history](salary-in-lost-history.md), which did not cause it.

**How it showed.** Another program paid a rejected salary in two runs, and then set it again. The ledger had pruned the logs of the block that set the old one. `payroll abandon` of the second run exited 0 and named nobody. That breaks Y24. By reading, the page does the same.

**Cause.** A payment names the block that set its salary, and only that block's logs name the handle. Without them there is nothing to verify or to open, and a salary that was paid before is passed over.

**Why it is open.** To fail instead would keep an honest firm from ever paying the rest of a run, once it has raised an old salary on such a ledger. That is worse.
**A fix is left to try.** `Paid` could carry the salary's handle in place of its block, and the clients could open a salary that has been replaced. That changes the contract and both clients, and the bug was found too late for it.

**Test.** `a_salary_that_was_paid_as_zero_is_named_although_it_was_replaced_and_its_logs_are_lost`, in `e2e/files.rs`, is expected to fail. It first shows that the run is named while the logs are there.
