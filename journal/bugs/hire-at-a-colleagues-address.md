# hire-at-a-colleagues-address: A newcomer at a colleague's address is called hired

**State:** fixed

**Found by.** An independent test of clerks' files, on `4cd33282`.

**How it showed.** A newcomer's line with a colleague's address and equal salary is called hired before, and her welcome bonus then goes to the colleague.

**Cause.** Hiring compared only the terms, and a pay file's name passed unless it was exactly somebody else's.

**Fix.** A hire whose address works here under quite another name is Wrong, and under a similar one a Check. In a pay file, a name that has nothing in common with its address's is a Check. See [accounting for every cell](../every-cell.md).

**Test.** `a_newcomer_is_held_against_the_staff` in `payroll-rules/tests/clerks/people.rs`; `each_kind_of_file_is_held_against_the_staff_and_a_dry_run_agrees` in `e2e/clerks/reviews.rs`.
