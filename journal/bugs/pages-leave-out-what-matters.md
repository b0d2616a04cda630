# pages-leave-out-what-matters: questions lacked their sum or period, and refusals came late

**State:** fixed

**Found by.** An independent test of the pages, in a browser.

**How it showed.** Totals stayed on an old run after a new one, and its question about reversing named no period. A worker with an older payslip open was not told of a new one. A reversed payment left no line in the register. The release question had no amount. Rates over 100% and an advance over the headroom were refused only after the wallet's prompts. A new tax year could be started on 9 January of the old one.

**Fix.** Each says or checks what it lacked. Reversed payments are listed apart, so that the register's sums stay the period's. Starting a year before December needs a yes, and is not refused, since a firm may have made its last payment.

**Cost.** A script that starts a year early needs `--yes`.

**Test.** `apps/payroll-client/tests/firms/approver.rs`, and `true-figures.test.ts`, `money-on-its-way.test.ts` and `new-firm.test.ts` in `apps/web/test`.
