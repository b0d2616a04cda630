# merged-cells: A bonus merged over three workers is paid to the first

**State:** fixed

**Found by.** An independent test of clerks' files, on `4cd33282`.

**How it showed.** A bonus of 500 in one cell merged over three workers is paid to the first alone. The others get no bonus, and nothing is said.

**Cause.** Merged ranges were not read, and an empty bonus is zero.

**Fix.** A used cell that another is merged over refuses its line, since the amount may be for each or for all together. See [accounting for every cell](../every-cell.md).

**Test.** `a_cell_that_is_merged_over_several_workers_is_refused` in `payroll-rules/tests/clerks/formats.rs`.
