# single-hire-salary-unchecked: One hire at a hundred salaries gets no Check

**State:** fixed

**Found by.** An independent test of the pages, on `4cd33282`.

**How it showed.** In a firm with salaries up to $6,100, hiring one person at $420,000 had a clean review.

**Cause.** A salary was held only against its own file's median.

**Fix.** It is also held against the median of 15 of the staff, which costs one decryption. A name that the firm has, and a cut below a fifth, are Checks. See [accounting for every cell](../every-cell.md).

**Test.** `a_newcomer_is_held_against_the_staff` in `payroll-rules/tests/clerks/people.rs`; `hires, terms, dismissals and off-cycle pay are held against the staff` in `web/test/file-reviews.test.ts`.
