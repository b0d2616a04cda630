# dismiss-file-ignores-names: A file of dismissals is not reviewed

**State:** fixed

**Found by.** An independent test of clerks' files, on `4cd33282`.

**How it showed.** A file of dismissals with Bob's name and Ann's address dismisses Ann. Neither the question nor the result says who is dismissed.

**Cause.** Only its addresses were read.

**Fix.** It has a review, which names everyone who would go. A name that does not fit is Wrong, because the yes that every dismissal needs would pass a Check. See [accounting for every cell](../every-cell.md).

**Test.** `dismissals_name_those_who_go` in `payroll-rules/tests/clerks/people.rs`; `each_kind_of_file_is_held_against_the_staff_and_a_dry_run_agrees` in `e2e/clerks/reviews.rs`.
