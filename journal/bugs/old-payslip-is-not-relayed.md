# old-payslip-is-not-relayed: earlier payslips needed gas after a recovery

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** `payslip` and `payslip --year` exited 4 for a spare key without gas.

**Cause.** `payslip` never turned the relayer on.

**Fix.** All of a worker's commands open the firm in one way.

**Cost.** One more call of the ledger, for the balance.

**Test.** `a_worker_with_too_little_gas_is_relayed`, in `apps/cli/tests/e2e/clerks/slips.rs`.
