# workbook-shows-another-amount: A cell pays another amount than it shows

**State:** fixed

**Found by.** An independent test of clerks' files, on `4cd33282`.

**How it showed.** A workbook's cell that shows 112.50 pays $11,250.00, one that shows $5K pays $5, and one that shows nothing pays $900.

**Cause.** Only the stored number was read.

**Fix.** A cell has both what it shows and what it holds, and an amount is taken only if they agree. That also refuses 1250.50 shown as `1,251`, which used to be paid. See [accounting for every cell](../every-cell.md).

**Test.** `a_cell_that_shows_another_amount_than_it_holds_is_refused` in `payroll-rules/tests/clerks/formats.rs`.
