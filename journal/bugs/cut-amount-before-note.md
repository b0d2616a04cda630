# cut-amount-before-note: An unquoted 1,250.50 before a note pays $1

**State:** fixed

**Found by.** An independent test of clerks' files, on `4cd33282`.

**How it showed.** Under `address,bonus,payslip note`, an unquoted 1,250.50 pays a bonus of $1. Under `address,salary,name`, 4,200.00 sets a salary of $4 and the name 200.00.

**Cause.** Any used column counted as a place for a number.

**Fix.** A name or a note is no place for the second half of a number. See also [split-amount](split-amount.md). See [accounting for every cell](../every-cell.md).

**Test.** `a_cut_amount_shows_by_what_belongs_in_the_next_column` in `payroll-rules/tests/clerks/tables.rs`.
