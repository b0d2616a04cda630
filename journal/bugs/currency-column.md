# currency-column: Euros beside a column of currencies are paid as dollars

**State:** fixed

**Found by.** An independent test of clerks' files, on `4cd33282`.

**How it showed.** Bonuses of 500.00 and 8000, beside a column `currency` that says EUR and JPY, are paid as dollars without a question.

**Cause.** An unused cell counted only if it had digits, and a title never.

**Fix.** Anything but dollars under `Currency` refuses the line. Another currency in any other cell, title or closing remark is a Check. See [accounting for every cell](../every-cell.md).

**Test.** `a_file_that_names_another_currency_is_not_paid_as_dollars` in `payroll-rules/tests/clerks/tables.rs`.
