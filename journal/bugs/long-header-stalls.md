# long-header-stalls: A long header keeps the reader busy

**State:** fixed

**Found by.** An independent test of clerks' files, on `4cd33282`.

**How it showed.** A CSV of 2 MB, with one very long header and 20,000 lines, keeps `payroll pay --dry-run` busy for over 30 s.

**Cause.** An unused column's header was searched again for each of its cells.

**Fix.** A header is judged once, by its first 100 letters. See [accounting for every cell](../every-cell.md).

**Test.** `a_small_file_cannot_cause_much_work` in `payroll-rules/tests/clerks/formats.rs`.
