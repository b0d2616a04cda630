# reversed-payslips-look-alike: a reversed payslip looked like its correction

**State:** fixed

**Found by.** An independent test of the pages, in a browser.

**How it showed.** Both read "2027-04-01 · run 7", and the reversed one counted itself in its year to date.

**Cause.** The page matched reversals by run, and only for the open payslip.

**Fix.** The client says which very payment was taken back. The list marks it, and its sums leave it out.

**Cost.** None.

**Test.** `a year to date leaves out an earlier payment that was reversed since`, in `apps/web/test/true-figures.test.ts`.
