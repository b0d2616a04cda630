# late-settlement: a stranger could settle a request for an advance a year later

**State:** fixed

**Found by.** An independent review of b897c52, which looked at payroll and the contracts.

**How it showed.** A request that its worker had given up on was settled after twelve monthly pays.

**Cause.** Anyone may bring the signatures, and only a change of headroom voided a request.

**Fix.** A request expires an hour after its block, by the ledger's clock. Both clients then say that nothing was drawn. Voiding it at each pay would have failed honest requests on payday, and would have left a month.

**Cost.** No new slot. A worker whose request waits more than an hour for the key nodes must ask again.

**Test.** `test_aRequestThatWasNeverSettledExpiresAfterAnHour` replaces the first case, `test_aRequestThatWasNeverSettledDoesNotOutliveLaterPays`. It has the same twelve pays, and also holds the reason and the last valid second. It passes.

**Attack.** An independent review read the fix, and it held: only the worker's own new request can renew the hour. The hour runs from the request's block, so a signed request that is kept out of the ledger can still land late, like any transaction, until its account sends another. The new test is stricter than the one that it replaces.
A second independent review ran attacks on the shipped contract, and it held. A colleague with the very same headroom sent the request's very bytes, the worker made another request, and the employer dismissed and rehired the worker with the same limit. None of that renewed the expired request: see `test_neitherACopyNorAnotherRequestNorANewHireRenewsAnExpiredRequest`.

**Commits.** c49d2f3.
