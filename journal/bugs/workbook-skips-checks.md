# workbook-skips-checks: A workbook is paid unasked where its CSV gets a Check

**State:** fixed

**Found by.** An independent test of clerks' files, on `4cd33282`.

**How it showed.** A sheet with the period Dec-2026, a $50.00 phone allowance or a script's commission formula gets a Check as CSV, and is paid unasked as a workbook.

**Cause.** Dates, currencies and formulas were lost before the review saw the cells.

**Fix.** Text and workbooks become one table of what their cells show. `clerks/spoiled.rs` holds the two to the same review on random files. See [accounting for every cell](../every-cell.md).

**Test.** `a_workbook_gets_the_questions_that_its_text_gets` in `payroll-rules/tests/clerks/formats.rs`.
