# late-hold-holds-nothing: `pay --hold` of payments that were due held nothing

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** It exited 0 with "Due, and not yet paid". Another file for the period then paid the mistake for good.

**Cause.** Only the call that makes a payment could hold it, and a repeat makes none.

**Fix.** Either officer can `hold` runs that are due, which also voids a release on its way. The shared client does so before the steps of a held file, and again if another clerk made some of its payments.

**Cost.** One transaction, only in that case.

**Test.** `e2e/clerks/second_thoughts.rs` and `InFlight.t.sol`.
