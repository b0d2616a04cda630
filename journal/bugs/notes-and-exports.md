# notes-and-exports: Notes are dropped, and an exported name comes back changed

**State:** fixed

**Found by.** An independent test of clerks' files, on `4cd33282`.

**How it showed.** --add-up drops the notes of later lines, a rate without hours is dropped, and the staff list given back to `terms` renames @annoak to '@annoak.

**Cause.** Only a worker's first line gave texts, a rate needed hours, and the export's apostrophe was read as a part of the name.

**Fix.** Notes are joined, a lone rate is shown, and reading a name undoes what the export did. See [accounting for every cell](../every-cell.md).

**Test.** `texts_reach_the_payslip_and_come_back_from_an_export` in `payroll-rules/tests/clerks/tables.rs`; `each_kind_of_file_is_held_against_the_staff_and_a_dry_run_agrees` in `e2e/clerks/reviews.rs`.
