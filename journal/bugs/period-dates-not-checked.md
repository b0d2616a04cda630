# period-dates-not-checked: January's file is paid for February, though its dates say January

**State:** fixed

**Found by.** An independent test of clerks' files, on `4cd33282`.

**How it showed.** January's CSV is paid again for February without a question, although every line says Period Start 2027-01-01 and Period End 2027-01-31.

**Cause.** Only a cell that was spelled like `--period` counted as a date.

**Fix.** Dates, ranges and months are found in the usual spellings, in columns and in titles. One that can be read in two ways contradicts the period only if both readings do. See [accounting for every cell](../every-cell.md).

**Test.** `dates_of_another_period_need_a_yes_however_they_are_written` in `payroll-rules/tests/clerks/tables.rs`.
