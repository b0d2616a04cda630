# workbook-styles-take-all-memory: A workbook of 5 KB takes gigabytes

**State:** fixed

**Found by.** An independent test of clerks' files, on `4cd33282`.

**How it showed.** A workbook of 5 KB makes `payroll pay --dry-run` take 2 GiB within seconds, on its way to about 12 GB.

**Cause.** The library copied a number format for each style, before we could bound anything.

**Fix.** Styles share their formats, and every list in a workbook has a bound. See [accounting for every cell](../every-cell.md).

**Test.** `a_small_file_cannot_cause_much_work` in `payroll-rules/tests/clerks/formats.rs`.
