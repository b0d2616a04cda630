# public-lockout: two seconds of anonymous calls locked a public handle for minutes
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the faults that the documents admitted.

**How it showed.** A stranger asked 6,000 times for a victim's public handle together with one that had no quota. For minutes after it had left, nobody could open the victim's, and so no advance could settle.

**Cause.** Each public handle had an allowance that anyone could use up, and even a refused request was charged to it, with no bound on the debt.

**Fix.** The allowance is gone. Readers competed for it only because each made a request of its own, with fresh keys, for a value that is no secret. Now all make [the same request](../../docs/gateways.md#public-values),
so a stranger can only join the worker's. Not charging refusals would have ended the debt, but 20 calls a second would still have held up an advance for as long as they lasted.
The ledger refuses that request while the handle is not public, whatever its reader was granted. Otherwise it could be taken, once and for good, as a request whose value key nodes do not sign.

**Cost.** The setting `public_handle_requests_per_s` is gone, and the executor has another address.

**Test.** `public_handles::a_stranger_who_has_left_keeps_nobody_from_a_public_handle` is the first case. It no longer opens the handle beforehand, which would now make it pass for nothing.
The pool's `strangers_who_ask_for_public_handles_share_a_small_budget_and_hold_up_nobodys_own_request` replaces `fresh_accounts_cannot_multiply_the_allowance_of_a_public_handle`, which let 20 requests a second through for each handle.
Also `test_theReaderOfPublicValuesReadsNothingElseWhateverItIsGranted`, and a vector that holds both clients to one request.

**Attack.** An independent review broke it twice, in tests of the pool. A stranger's own requests for a firm's public value counted as that firm's once they were on the ledger, so they could fill the flow of the shared request and have it refused. And all old shared requests were one flow, which a stranger's old requests in the same name could fill. Every request for public values but the shared one is now in the strangers' flow wherever it stands, and an old shared one is in its publisher's. `a_strangers_public_requests_on_the_ledger_take_no_room_from_the_shared_one` failed before. A second review read every way into a flow, and found none by which a request for public values alone reaches a firm's. The reviews left four other forms open, which are told below.

**The four other forms.**

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| False claims from the worker's own address, as behind one proxy, kept its true claim out. | A gateway could not tell a false claim from a true one, so it gave each address an allowance. | The gateway makes the public request itself, opens the answers, and compares. Key nodes hear only of true claims. Claims for one request share the work, and tenants take turns. The allowance and the 512 places are gone. | `public_handles::false_claims_from_a_readers_own_address_do_not_keep_its_true_one_out`, `a_claim_does_not_tell_whether_it_has_guessed_a_private_value` |
| Strangers with many contracts kept out a shared request that was older than the gateway's recent blocks. | It was best effort, because a key node had to read its old block, and replays would have held the credit of covered reads meanwhile. | A key node looks a shared request up in the ledger's final state, hundreds at a time. So an old one is covered. It stands a minute behind its publisher's new ones, since anyone can replay the old. | The pool's `strangers_with_many_contracts_do_not_keep_out_a_shared_request_that_is_old` and `a_firms_old_shared_requests_give_way_to_its_new_one_and_to_its_readers`; `public_handles::a_key_node_reads_no_old_block_for_a_shared_request_and_answers_only_one_that_the_ledger_took` |
| A sponsor who added one value of its own to a firm's public ones filled the firm's flow. | `accessOf` named the publisher as the grantor of each public value. | It charges them to whoever granted the rest. They are still best effort if their publisher has no quota. | `test_publicValuesBesideAPrivateOneAreChargedToItsGrantor`, `test_aQuotaDoesNotCoverThePublicValuesOfAContractThatHasNone` |
| Key nodes counted a stranger's public request as its publisher's if a bad gateway brought it as covered. | Only gateways told the shared request from others, and the event named the publisher. | The event names nobody, with no quota, unless the request is the shared one. Every node reads that, so key nodes needed no rule. | `test_aPublisherIsChargedForTheSharedRequestAndForNoOther` |

The first three had tests that were expected to fail, and which now pass. The two tests of whom the contracts charge were seen to fail first.

They cost three changes of format. A claim at a gateway is now only handles and values, a stream to a key node has a third kind of want, and the executor and the decryption contract have other code.
A claim makes the gateway read the value once more and verify nine shares, which was not measured. A stranger at a worker's own address can still make its claim wait behind its own open calls, as at screening.

These tests were replaced:
- The test of false claims has the same stranger, with 32 calls at once. It looked for one refusal in 17 reads with short deadlines. It now wants all 17 to succeed, every false claim to be called wrong, and no key node to hear of one.
- `a_strangers_false_claims_do_not_use_up_a_requests_allowance` is gone. It waited for the allowance to run out, and held for another address what the test above holds for the same one.
- The pool's `a_stranger_who_adds_a_value_of_its_own…` now gives the grantors that the contract gives, so the contract's test is the one that holds the fix.
- `test_aRequestNamesTheGrantorOfEachHandle` had a public value as its second handle, and so asserted the bug. That handle is now granted by the second contract.

By reading alone: another form of the known signature does no harm, since gateway and contract take the same forms. The ported first case is stricter than it was. The replaced test of the pool bounds gas in place of a count of requests, and allows less.

**The attack on those four fixes.** An independent review broke one. A stranger who kept up true claims for old public values, which anyone knows, stood ahead of an honest claim with all of them, since only tenants took turns.
On real processes, about 400 of a stranger's 400 open claims ended while one from another address waited, for 1.2 s. The wait grows with their number, and a client gives a gateway up after 16 s. That lockout itself was not played.
An address now has 64 claims at work at a time, and about 66 stood ahead. A claim that waits for the ledger or for answers holds none of those turns. The cost is that a crowd behind one address shares them, and that each claim copies its answers once more.
`public_handles::a_claim_does_not_wait_behind_all_that_a_stranger_makes_of_old_values` holds it. Someone with many addresses has as many more turns.

Another review broke that repair. An address's 64 turns went in order of arrival, so behind one proxy tenants no longer took turns. On real processes, a claim did not pass a third of 600 that were kept open for another tenant's value, in over three minutes of tries.
Now a tenant has eight of an address's turns (`public_handles::tenants_take_turns_at_claims_also_behind_one_address`). The cost is that a crowd at one address that claims the same value shares the work in eights.

A further review broke that repair too. Pairs of address and tenant were hashed to 1,024 queues, and a claim held its pair's turn while it waited for its address's. So one address that claimed many tenants' values held the turns of other addresses, behind its whole backlog.
On a copy of those queues alone, eight claims for each of 300 tenants held up 26 of 100 other addresses. It was not played on real processes. A shared queue would also have failed each of the two tests above once in about 1,024 runs.
Now each address and each pair has a queue of its own while it is in use, which costs some 100 bytes for each open claim. The test is `a_stranger_who_holds_the_turns_of_many_flows_holds_none_of_another_address`, in `nodes/gateway/src/api/claims.rs`, and the two tests above passed again.
A stranger at the reader's own address who claims many tenants' values still stands ahead of it with eight for each. A long enough queue of that kind kept the reader out, which is fixed as [claim-loses-its-place](claim-loses-its-place.md).
An independent review did not break that repair. By reading, a queue is dropped only when no claim holds or awaits a turn of it, and turns are always taken in one order. The tables' memory is bounded by the most claims that were ever open at once, though they never shrink.
A copy of the table's code was given three million keys, with up to 20,000 in use at a time. It never had more than about seven places for each key in use, and lost none that was. The test in `claims.rs` passed, and nothing was played on real processes.

The review read the new kind of want, and found no way to a wrong release. The key node builds the request itself from the handle, so a gateway chooses no key. It asks at a final block's hash whether the handle is public and the request was taken in the block that was named, so a fork or a block that is not final proves nothing.
The checker judges such a release like any on the ledger, by its id and its block, but no storm sends a false one. So the planted bug `shared-request-unproven` names the test above, which was seen to catch it.
By reading, a public value beside a private one is always charged to somebody, and is covered only if both have a quota. A false claim costs a comparison and at most one reading, and its memory is charged to its caller. The replaced and removed tests are as strict as they were.

**Commits.** 968617e, dbebbcc, 51ec121, 07e700b, 69acdba, 7172067, 6c43051.
