# recovered-cli-read-needs-gas: a year's sums needed gas after a recovery

**State:** fixed

**Found by.** An independent test of the pages, in a browser.

**How it showed.** `payslip --year` exited 4 for a spare key without gas.

**Cause.** As in [old-payslip-is-not-relayed](old-payslip-is-not-relayed.md).

**Fix.** The same.

**Cost.** None.

**Test.** `a_worker_with_too_little_gas_is_relayed`, in `apps/cli/tests/e2e/clerks/slips.rs`.
