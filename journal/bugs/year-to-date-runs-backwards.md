# year-to-date-runs-backwards: February's year to date was above March's

**State:** fixed

**Found by.** An independent test of the pages, in a browser.

**How it showed.** February and March were held, and February was reversed and paid anew. It then said $12,845 and March $8,625, and it opened as the newest.

**Cause.** The contract adds payments up as they come, and the client showed those sums.

**Fix.** The client counts ordinary pay in the order of its days, and off-cycle pay from when its run began. It opens the few payments for which the two orders differ, and adds or subtracts them.

Putting only a correction in the place of what it corrects was not enough: pay that is simply late has the same symptom. Sorting off-cycle pay by its days was wrong too, since a bonus for the whole year would open as the newest until December.

**Cost.** A payday's payslip takes no more calls to the ledger, and any other takes about three. The first fix cost every payslip those, which the test of its calls caught. After late pay for an earlier period, a later payslip that is opened again has a higher year to date than when it was printed.

**Test.** `apps/payroll-client/tests/firms/payslips.rs`, and `a month that is paid anew…` in `apps/web/test/true-figures.test.ts`.
