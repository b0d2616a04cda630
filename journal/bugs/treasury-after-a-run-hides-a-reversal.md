# treasury-after-a-run-hides-a-reversal: a run's treasury did not say that an earlier run had changed

**State:** fixed

**Found by.** An independent review of the fixes.

**How it showed.** After a payment of a held January was reversed, February's "Treasury after it" still had it taken off, and nothing said so.

**Cause.** That figure is the treasury as it stood at the run's own last change.

**Fix.** The totals say so when an earlier run has changed since, on both fronts and in `--json`. The figure stays, since an auditor of one run may not learn what another took back.

**Cost.** The totals read the earlier runs' public records.

**Test.** `a_poor_endpoint_gives_the_present_figures_or_none_and_holds_no_command_past_its_time_out`, in `apps/cli/tests/e2e/clerks/mishaps.rs`.
