# relayed-call-is-never-posted-again: a relayed call that was dropped was waited for until the time-out

**State:** fixed

**Found by.** An independent test under faults.

**How it showed.** After a reorganization and a restart of the relayer, a worker without gas got exit 8 on a healthy network.

**Cause.** Clients posted once, and only the relayer's memory had the transaction.

**Fix.** The command line and the page post the very same call again once the ledger has not had it for 8 s.

**Cost.** None.

**Test.** `a_call_that_the_ledger_and_the_relayer_have_both_lost_is_posted_again`, and "a worker who has no gas takes an advance, which the relayer sends and cannot read".
