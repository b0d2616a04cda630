# export-formula-after-semicolon: A name becomes a formula after a semicolon

**State:** fixed

**Found by.** An independent test of clerks' files, on `4cd33282`.

**How it showed.** The name `Ann;=6*7;Oak` becomes a live formula when the command line's staff list, register or statements are opened with semicolons as the separator.

**Cause.** Only a name's first character was guarded.

**Fix.** An apostrophe goes wherever a formula could begin after any separator, on the command line and on the pages. Reading a name takes it out again. See [accounting for every cell](../every-cell.md).

**Test.** `texts_reach_the_payslip_and_come_back_from_an_export` in `payroll-rules/tests/clerks/tables.rs`; `each_kind_of_file_is_held_against_the_staff_and_a_dry_run_agrees` in `e2e/clerks/reviews.rs`; `hires, terms, dismissals and off-cycle pay are held against the staff` in `web/test/file-reviews.test.ts`.
