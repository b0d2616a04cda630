# headroom-without-credit: a worker who could not draw was told "You can still draw $500.00"

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the command line under faults.

**How it showed.** `veilpay advance` offered money to a dismissed worker and to one who repaid in instalments, and then refused $1. The page did so during instalments.

**Cause.** The clients showed the limit less the debt, and only `requestAdvance` knew the other conditions.

**Fix.** Those conditions are one view, `checkCredit`, which `requestAdvance` and both clients call. The command exits 4 with the reason. The page shows $0.00 and the reason, and no form. Both also say so if another client has left the limit above the net salary.

**Cost.** One more call to the ledger, which the page makes only once the worker has opened the headroom. Asking on every visit broke the page's budget of calls for a payslip. A script gets exit 4 where it got a wrong figure.

**Test.** `terms::a_worker_is_not_shown_credit_that_cannot_be_drawn`, which is the first case: it passes. So does the script that showed it on the command line. `terms::a_limit_above_the_net_salary_is_neither_offered_nor_drawn`, and for the page `apps/web/test/no-credit.test.ts`.

The page's test failed now and then. Once it had heard of a new salary, the page hid the figure until that was opened, and the test passed only by seeing the moment before. The page now shows $0.00 whenever there is an obstacle, and the test is unchanged.

**Attack.** An independent review read both clients against `requestAdvance`, and found no condition that they miss. It ran the tests in Rust, which pass, and not the page's. The page may show the old figure for one poll after a change.

**Commits.** 466e86c, 53d089a, 6daa67b.
