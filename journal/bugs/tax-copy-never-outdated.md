# tax-copy-never-outdated: the page never called a tax copy out of date

**State:** fixed

**Found by.** An independent test of the pages, in a browser.

**How it showed.** An authority saw $4,100 for $8,100, with no warning.

**Cause.** The client gave `outdated_by`, and the page read `is_outdated`.

**Fix.** The page reads the right field. The command line no longer says that an outdated copy leaves pay out, which is false after a reversal.

**Cost.** None.

**Test.** `an outsider's copy says that it is due or out of date, on the screen and in its export`, in `apps/web/test/true-figures.test.ts`.
