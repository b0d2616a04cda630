# use-token-ignores-payees: a corrected payee was ignored

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** A second `use-token --federal-to` exited 0, and the tax went to the employer.

**Cause.** Having the token counted as done.

**Fix.** The job sets the payees if they differ. Those that are not named stay.

**Cost.** None.

**Test.** `a_repeat_with_other_words_is_never_taken_for_done`, in `apps/cli/tests/e2e/clerks/slips.rs`.
