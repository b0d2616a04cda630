# dry-run-false-yes: A dry run passes a file that the command refuses

**State:** fixed

**Found by.** An independent test of clerks' files, on `4cd33282`.

**How it showed.** With a payslip note of 385 letters, --dry-run exits 0, and the same command then exits 3 without naming the line.

**Cause.** A text's length was checked only when it was sealed.

**Fix.** The review measures notes and names as sealing does, and names the line. A dry run also checks `--proposal` as the command does. See [accounting for every cell](../every-cell.md).

**Test.** `each_kind_of_file_is_held_against_the_staff_and_a_dry_run_agrees` in `e2e/clerks/reviews.rs`.
