# dismiss-review-hides-stranger: A stranger in a file of dismissals shows only after approval

**State:** fixed

**Found by.** An independent test of the pages, on `4cd33282`.

**How it showed.** The page said "2 workers", listed one, and refused only after Approve.

**Cause.** The page made no review of dismissals.

**Fix.** It makes the command line's, in which a stranger is Wrong. The command now exits 3 for that, and no longer 4. See [accounting for every cell](../every-cell.md).

**Test.** `dismissals_name_those_who_go` in `payroll-rules/tests/clerks/people.rs`; `hires, terms, dismissals and off-cycle pay are held against the staff` in `web/test/file-reviews.test.ts`.
