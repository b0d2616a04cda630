# pad-unchecked-after-restarts: a report said that the pad was paid in full, and had measured none

**State:** fixed

**Found by.** An independent run of `succession`.

**How it showed.** Every honest operator restarted during the run, and the report still gave `pad_over_owed` as 1.

**Cause.** A restart loses an operator's totals, and a mean over nobody was given as 1.

**Fix.** If every operator restarted, the report holds the pad that its workers measured since then against what its scheduler says that it owes, and a note says so. That is weaker than the ledger's own count, which cannot be split at a restart. With no operator at all the figure is null, and a limit on it is missed.

**Test.** `no_pad_is_said_to_be_paid_if_no_operator_was_measured` and `operators_that_restarted_owe_the_pad_of_what_they_have_evaluated_since`. `succession` was not run again.
