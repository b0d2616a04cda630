# public-lockout: two seconds of anonymous calls locked a public handle for minutes
**State:** fixed

**How it showed.** A stranger asked 6,000 times for a victim's public handle together with one that had no quota. For minutes after it had left, nobody could open the victim's, and so no advance could settle.

**Cause.** Each public handle had an allowance that anyone could use up, and even a refused request was charged to it, with no bound on the debt.

**Fix.** The allowance is gone. Readers competed for it only because each made a request of its own, with fresh keys, for a value that is no secret. Now all make [the same request](../docs/gateways.md#public-values),
so a stranger can only join the worker's. Not charging refusals would have ended the debt, but 20 calls a second would still have held up an advance for as long as they lasted.
The ledger refuses that request while the handle is not public, whatever its reader was granted. Otherwise it could be taken, once and for good, as a request whose value key nodes do not sign.

**Cost.** The setting `public_handle_requests_per_s` is gone, and the executor has another address. A public value whose request is no longer in a gateway's recent blocks is served as best effort, and key nodes read its block again.

**Test.** `public_handles::a_stranger_who_has_left_keeps_nobody_from_a_public_handle` is the first case. It no longer opens the handle beforehand, which would now make it pass for nothing.
The pool's `strangers_who_ask_for_public_handles_share_a_small_budget_and_hold_up_nobodys_own_request` replaces `fresh_accounts_cannot_multiply_the_allowance_of_a_public_handle`, which let 20 requests a second through for each handle.
Also `test_theReaderOfPublicValuesReadsNothingElseWhateverItIsGranted`, and a vector that holds both clients to one request.

**Attack.** Not yet attacked.
