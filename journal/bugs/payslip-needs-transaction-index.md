# payslip-needs-transaction-index: an old payment's inputs could not be found without an index of transactions

**State:** fixed

**Found by.** An independent test of other chains.

**How it showed.** After a recovery, an old payslip exited 1 on an endpoint that had every block and log. `reverse` and an heir's register took the same way.

**Cause.** The inputs were read only from the transaction's receipt.

**Fix.** Without a receipt, the client reads the programs of the payment's block. On a payday that is far more, so the receipt comes first.

**Cost.** None where there is an index.

**Test.** `a_poor_endpoint_gives_the_present_figures_or_none_and_holds_no_command_past_its_time_out`, in `apps/cli/tests/e2e/clerks/mishaps.rs`.
