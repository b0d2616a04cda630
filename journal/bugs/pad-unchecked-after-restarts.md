# pad-unchecked-after-restarts: a report said that the pad was paid in full, and had measured none

**State:** partly fixed

**Found by.** An independent run of `succession`.

**How it showed.** Every honest operator restarted during the run, and the report still gave `pad_over_owed` as 1.

**Cause.** A restart loses an operator's totals, and a mean over nobody was given as 1.

**Fix.** The figure is null then, and a limit on it is missed. Such a run still does not measure the pad.

**Test.** `no_pad_is_said_to_be_paid_if_no_operator_was_measured`.
