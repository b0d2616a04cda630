# raise-file-silently-renames: A file of raises renames workers without a word

**State:** fixed

**Found by.** An independent test of the pages, on `4cd33282`.

**How it showed.** With only its column of names sorted, an exported staff list renamed 39 of 40 workers, and the review showed nothing.

**Cause.** The review of terms was given only salaries.

**Fix.** As for [terms-swaps-names](terms-swaps-names.md). See [accounting for every cell](../every-cell.md).

**Test.** `new_terms_show_every_change_and_doubt_a_shuffle` in `payroll-rules/tests/clerks/people.rs`; `hires, terms, dismissals and off-cycle pay are held against the staff` in `web/test/file-reviews.test.ts`.
