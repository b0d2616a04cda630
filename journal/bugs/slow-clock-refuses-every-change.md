# slow-clock-refuses-every-change: a slow clock made every approval expire

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** Two hours behind, `pay` always exited 4.

**Cause.** Approvals and signed calls were dated by the machine's clock.

**Fix.** They are dated by the ledger's newest block, on both fronts.

**Cost.** One more call of the ledger for each.

**Test.** `a_clerk_whose_clock_is_two_hours_slow_pays`, in `apps/cli/tests/e2e/clerks/slips.rs`.
