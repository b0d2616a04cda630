# terms-swaps-names: A file of raises swaps two workers' names

**State:** fixed

**Found by.** An independent test of clerks' files, on `4cd33282`.

**How it showed.** A file of raises whose addresses were not sorted with the rest swaps two workers' names and salaries without a question.

**Cause.** The review of terms was given only salaries.

**Fix.** It holds names against addresses as a pay file's does, lists each change of name and limit, and doubts salaries that only change places. See [accounting for every cell](../every-cell.md).

**Test.** `new_terms_show_every_change_and_doubt_a_shuffle` in `payroll-rules/tests/clerks/people.rs`; `each_kind_of_file_is_held_against_the_staff_and_a_dry_run_agrees` in `e2e/clerks/reviews.rs`.
