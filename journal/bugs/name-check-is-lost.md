# name-check-is-lost: A column of staff numbers turns the check of names off

**State:** fixed

**Found by.** An independent test of clerks' files, on `4cd33282`.

**How it showed.** Swapped names and addresses are paid without a question if the file also has a column Employee of staff numbers.

**Cause.** The words of all columns that might be names were pooled, a part of the owner's name passed, and `--column name` was ignored.

**Fix.** Each column is held against the staff by itself, and another worker's name counts before any likeness to the owner's. See [accounting for every cell](../every-cell.md).

**Test.** `each_column_of_names_is_held_against_the_address` in `payroll-rules/tests/clerks/people.rs`.
