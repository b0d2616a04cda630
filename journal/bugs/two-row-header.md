# two-row-header: "Annual" above "Salary" is dropped as a title

**State:** fixed

**Found by.** An independent test of clerks' files, on `4cd33282`.

**How it showed.** With "Annual" in the row above "Salary", a year's salary becomes each period's: Ann is paid $48,000 for January. "YTD" above "Bonus" is paid too.

**Cause.** Every row above the header was a title.

**Fix.** A word right above the header of an amount is a part of that header. One that surely changes its meaning refuses the file, and one that is not known to be harmless is a Check. See [accounting for every cell](../every-cell.md).

**Test.** `the_upper_half_of_a_header_counts` in `payroll-rules/tests/clerks/tables.rs`.
