# ordinary-files-refused: Six ordinary files are refused

**State:** fixed

**Found by.** An independent test of clerks' files, on `4cd33282`.

**How it showed.** Six ordinary files are refused: three closing remarks, a padded dollar format, a home Address beside Wallet Address, and State beside State Tax.

**Cause.** A closing remark had to be one cell, `_%` was taken for a percentage, and a field's own name always went before a synonym.

**Fix.** A closing remark may have several cells but no amount, and a head count is checked. Formats are parsed. Of two columns with a field's name, one of mere words gives way. See [accounting for every cell](../every-cell.md).

**Test.** `ordinary_files_raise_no_question` in `payroll-rules/tests/clerks/tables.rs`; `dollars_are_read_in_any_usual_format` in `payroll-rules/tests/clerks/formats.rs`.
