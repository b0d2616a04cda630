# small-workbook-bombs: A small workbook keeps the reader busy

**State:** fixed

**Found by.** An independent test of clerks' files, on `4cd33282`.

**How it showed.** Two workbooks of 27 KB each keep `payroll pay --dry-run` busy for over 30 s, with no output.

**Cause.** Only filled cells were charged for, and each searched its whole format.

**Fix.** Each reading of a part is charged against one allowance of bytes. A format is parsed once, and has at most 255 characters, as in Excel. See [accounting for every cell](../every-cell.md).

**Test.** `a_small_file_cannot_cause_much_work` in `payroll-rules/tests/clerks/formats.rs`.
