# auditor-export-drops-warnings: an auditor's export lacked the screen's warnings

**State:** fixed

**Found by.** An independent test of the pages, in a browser.

**How it showed.** Totals that were outdated and due were exported with neither mark, and open totals never got the warning.

**Cause.** The export had no column for them, and the marks were read once.

**Fix.** The export ends in `state`. Open totals follow the run.

**Cost.** The export has one more column.

**Test.** `an outsider's copy says that it is due or out of date, on the screen and in its export`, in `apps/web/test/true-figures.test.ts`.
