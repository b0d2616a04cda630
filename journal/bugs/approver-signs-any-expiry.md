# approver-signs-any-expiry: an approval could last a century

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** The employer edited `expires_at`, and the approver signed.

**Cause.** It was bounded only from below.

**Fix.** The approver refuses more than four days and ten minutes, by the ledger's clock.

**Cost.** None.

**Test.** `an_approver_checks_all_that_a_proposal_says`, in `apps/cli/tests/e2e/clerks/proposals.rs`.
