# off-cycle-run-opens-the-pool: a payee could take a lone worker's share at once

**State:** fixed

**Found by.** An independent test of the fixes to firms.

**How it showed.** 36 days after an itemised off-cycle run, `token remit` gave 20% of a new bonus.

**Cause.** A payee had one clock. The zeros of a funding in parts started it, and a line without a rate never stopped it.

**Fix.** Each line has its own clock, and a funding first credits whatever is overdue.

**Cost.** A share that joins one which still waits, with no payday between them, waits only for the rest of that one's time.

**Test.** `Payees.t.sol`.
