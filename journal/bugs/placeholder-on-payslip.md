# placeholder-on-payslip: The reader's own words reach a payslip

**State:** fixed

**Found by.** An independent test of clerks' files, on `4cd33282`.

**How it showed.** Hours shown as 37:30 reach the payslip as "a date or a time hours at 20.", and a worker is named "a formula that was never calculated".

**Cause.** Times and uncalculated formulas were replaced by words that only an amount refused.

**Fix.** A time is what its format shows. A flaw is kept beside a cell's text, and refuses any field. See [accounting for every cell](../every-cell.md).

**Test.** `a_payslip_and_a_name_get_what_their_cells_show` in `payroll-rules/tests/clerks/formats.rs`.
