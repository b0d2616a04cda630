# add-up-skips-checks: A worker's later lines escape the review

**State:** fixed

**Found by.** An independent test of clerks' files, on `4cd33282`.

**How it showed.** With --add-up, Bob's line with Ann's address pays Bob's $900 to Ann without a question, if Ann has a line above it.

**Cause.** The review saw only the first line of each worker.

**Fix.** A file that was read keeps all its lines, and names, dates and salaries are reviewed on those. See [accounting for every cell](../every-cell.md).

**Test.** `lines_are_reviewed_before_they_are_added_up` in `payroll-rules/tests/clerks/people.rs`.
