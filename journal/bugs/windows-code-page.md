# windows-code-page: A name with an accent refuses a file in a Windows code page

**State:** fixed

**Found by.** An independent test of clerks' files, on `4cd33282`.

**How it showed.** A hire file in Windows-1252 is refused as soon as a name has an accent.

**Cause.** Text without a byte order mark was always read as UTF-8.

**Fix.** `--encoding`, or a choice on the page, names the encoding, and the refusal says so. We guess none, since the same byte is another letter in each, and a wrong guess would store a wrong name. See [accounting for every cell](../every-cell.md).

**Test.** `a_code_page_is_read_only_when_it_is_named` in `payroll-rules/tests/clerks/tables.rs`; `each_kind_of_file_is_held_against_the_staff_and_a_dry_run_agrees` in `e2e/clerks/reviews.rs`; `hires, terms, dismissals and off-cycle pay are held against the staff` in `web/test/file-reviews.test.ts`.
