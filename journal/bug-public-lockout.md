# public-lockout: two seconds of anonymous calls locked a public handle for minutes
**State:** partly fixed

**How it showed.** A stranger asked 6,000 times for a victim's public handle together with one that had no quota. For minutes after it had left, nobody could open the victim's, and so no advance could settle.

**Cause.** Each public handle had an allowance that anyone could use up, and even a refused request was charged to it, with no bound on the debt.

**Fix.** The allowance is gone. Readers competed for it only because each made a request of its own, with fresh keys, for a value that is no secret. Now all make [the same request](../docs/gateways.md#public-values),
so a stranger can only join the worker's. Not charging refusals would have ended the debt, but 20 calls a second would still have held up an advance for as long as they lasted.
The ledger refuses that request while the handle is not public, whatever its reader was granted. Otherwise it could be taken, once and for good, as a request whose value key nodes do not sign.

**Cost.** The setting `public_handle_requests_per_s` is gone, and the executor has another address. A public value whose request is no longer in a gateway's recent blocks is served as best effort, and key nodes read its block again.

**Test.** `public_handles::a_stranger_who_has_left_keeps_nobody_from_a_public_handle` is the first case. It no longer opens the handle beforehand, which would now make it pass for nothing.
The pool's `strangers_who_ask_for_public_handles_share_a_small_budget_and_hold_up_nobodys_own_request` replaces `fresh_accounts_cannot_multiply_the_allowance_of_a_public_handle`, which let 20 requests a second through for each handle.
Also `test_theReaderOfPublicValuesReadsNothingElseWhateverItIsGranted`, and a vector that holds both clients to one request.

**Attack.** An independent review broke it twice, in tests of the pool. A stranger's own requests for a firm's public value counted as that firm's once they were on the ledger, so they could fill the flow of the shared request and have it refused. And all old shared requests were one flow, which a stranger's old requests in the same name could fill. Every request for public values but the shared one is now in the strangers' flow wherever it stands, and an old shared one is in its publisher's. `a_strangers_public_requests_on_the_ledger_take_no_room_from_the_shared_one` failed before. A second review read every way into a flow, and found none by which a request for public values alone reaches a firm's. It found two other ways to do harm, which are told below.

What stays open is that a shared request which is older than a gateway's recent blocks is best effort, where a fresh request used to be covered. A stranger with many contracts can fill that class, and so hold up an advance that is settled late. `strangers_with_many_contracts_do_not_keep_out_a_shared_request_that_is_old` shows it, and is expected to fail. Making such requests covered was considered and not built: anyone can replay them all, and each would hold a key node's credit for covered reads while its old block is read.

Also open: a stranger at the worker's own network address, as behind one proxy, can use up that address's allowance of two claims a second for the request, with false claims. The worker then gets no signatures from that gateway, except by luck, for as long as the stranger goes on.
`public_handles::false_claims_from_a_readers_own_address_do_not_keep_its_true_one_out` shows it on real processes with one gateway, and is expected to fail. The known id is not the cause, since a claim needs a final request, whose id was always on the ledger.
No fix was tried. An allowance for each distinct claim would bound nothing, so the gateway would have to verify a claim's shares itself before it charges for it.

Also open: a request that joins a firm's public values to one private value of the stranger's is not public, and still counts as the firm's, since the firm granted most of it. If the stranger's contract has a quota, such requests fill the flow of the firm's own reads of several values, though not that of the shared request.
`a_stranger_who_adds_a_value_of_its_own_to_a_firms_public_ones_takes_no_room_from_the_firm` shows it in the pool, and is expected to fail. The grantors that it gives were read from `accessOf`, and no ledger was run. No fix was tried. That function could charge such a request wholly to the grantors of its private values.

By reading alone: another form of the known signature does no harm, since gateway and contract take the same forms. One weakness is older than the fix, and was not shown: key nodes still count a stranger's public request as its publisher's if a bad gateway brings it as covered. The ported first case is stricter than it was. The replaced test of the pool bounds gas in place of a count of requests, and allows less.

**Commits.** 968617e, dbebbcc.
