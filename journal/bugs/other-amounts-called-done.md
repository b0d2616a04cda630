# other-amounts-called-done: another clerk's amounts were released as the file's

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** A different file became final between the check and the steps.

**Cause.** A job without steps was never confirmed.

**Fix.** It always is.

**Cost.** A repeated `pay` opens its amounts twice.

**Test.** `a_file_with_nothing_left_to_send_is_still_held_against_what_was_paid`, in `apps/cli/tests/e2e/clerks/holds.rs`.
