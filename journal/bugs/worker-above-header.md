# worker-above-header: The upper of two lists is dropped as titles

**State:** fixed

**Found by.** An independent test of clerks' files, on `4cd33282`.

**How it showed.** With two lists in one sheet, every worker of the upper list is dropped as a title if the lower list has its address in another column.

**Cause.** Above the header, an address was looked for only in the header's own column.

**Fix.** An address anywhere above the header refuses the file, and an amount there is a Check. See [accounting for every cell](../every-cell.md).

**Test.** `a_row_with_an_address_or_an_amount_is_never_a_title` in `payroll-rules/tests/clerks/tables.rs`.
