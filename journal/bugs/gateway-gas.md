# gateway-gas: a stranger with no account could spend all of a gateway's gas
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the faults that the documents admitted.

**How it showed.** 200 requests for one public handle, from fresh keys and padded with lists, cost a gateway 269M gas. On anvil it lost an ether in 45 s, and advances then failed.

**Cause.** A request for a public handle was paid from the budget of its publisher's class, 600M gas a second, and anyone could make up any number of them.

**Fix.** Only [the shared request](public-lockout.md) for a handle is paid from that budget, and it goes on the ledger once. All other requests for public handles are one flow of best effort.
That budget fell from 40M to 1M gas a second, since a stranger with one grant from a contract of its own could spend it too. A small budget for all public requests would have let a stranger starve advances.

**Cost.** Readers without a quota get about ten small requests a second onto the ledger through each gateway, where it was about 400 (worked out, not measured). So do requests for several public handles at once. Direct reads are as before.

**Test.** `public_handles::a_gateway_does_not_pay_to_put_a_strangers_junk_on_the_ledger` is the first case, unchanged. The pool's `strangers_who_ask_for_public_handles_share_a_small_budget_and_hold_up_nobodys_own_request` holds the budget.
The case on anvil was repeated once, with one gateway that had an ether. In 45 s a stranger brought it 12,600 padded requests. It submitted 27 requests, three of them honest, and paid 33M gas, or 0.033 ether.
A public value, which is what an advance waits for, was opened and signed in 3.6 s before, 3.3 s during and 3.2 s after. The advance itself was not played. At that rate the small budget alone would take an ether in about 23 minutes.

**Attack.** An independent review read the ways to the large budget, and ran none on real processes. A stranger reaches it only with the shared request, once for each public handle, and a signature that the contract would refuse is refused before any gas is spent. It found no way to spend more. The same requests could take a firm's room in a gateway, which is told under [public-lockout](public-lockout.md).

A second review broke it: the budget was a rate and no total, so strangers still emptied the account in the end, and every advance then failed. On real processes, 32 anonymous requests spent 54% of an account that held 10M gas.
Best effort may now cost a tenth of the balance with which the gateway starts, and a tenth of each top-up, counted by gas limits at the ledger's price of the moment. The gateway reads both once a second.
The cost is that strangers can use up that tenth. Readers without a quota then get `unavailable` on the ledger way until a top-up or a restart, where before everybody did, ten times later. Direct reads go on.
`public_handles::strangers_cannot_spend_the_gas_that_a_firms_public_value_needs` failed before, and the pool's `best_effort_costs_a_tenth_of_what_the_account_is_given_however_long_it_goes_on` holds the count.

A third review broke that repair, in a test of the pool. Once the tenth was spent, a reader without a quota was still refused hours later, against promises R17 and Q1, and the gateway logged nothing. Honest use alone would have spent it in the end.
By reading, that hit the advances and auditors of firms with no quota at all, on a network with a registrar, and requests for several public values at once. A firm that has outrun its quota still counts as having one, and direct reads cost no gas.

No fixed total can both bound strangers and serve those whom a gateway cannot tell from them. So the tenth now comes back over a day, measured by the balance that is left, and requests wait for it in their flows' turns.
Only a request that alone would cost over a tenth is refused. The gateway warns, at most every ten minutes, that its account should be topped up. A reader whose wait runs out is told that its request is in no block.
Anyone may also send the request to `Decryption.submit` at their own expense, though neither client has a call for that.

The cost is that a stranger who stays can take a tenth at once and a tenth of the rest each day, so an account that nobody tops up keeps about 4% after a month. Each restart also gives a new tenth.
Meanwhile an account of 100 ether pays for about one small request a second, at a gwei. Both figures are worked out, not measured. Gas is still counted by its limit, so less is really spent.
The pool's `a_stranger_who_has_spent_the_tenth_and_stays_only_delays_a_reader_without_a_quota` failed before. Two tests were replaced, since they took the refusal for granted.
The pool's test of the count now wants the last request to be waiting. The test on real processes waits for the warning, and now counts the firm's own request within the tenth too.

A fourth review read that repair, ran its test on real processes, and wrote no new attack. It found no way to spend faster than is said above, nor to hold up a request that has a quota. A costly request does not block cheaper ones out of its turn.
It noted a cost, by reading. A reader who hangs up loses its place, and the Rust client waits two minutes by default. So once the tenth is spent, a poor account serves only those who wait longer: with one ether, at a gwei, a turn comes every 95 s. That was a bug, and is fixed as [poor-gateway-lockout](poor-gateway-lockout.md).
It accepted both replaced tests. The pool's keeps its bounds on gas, and the new test holds the refusal that is left. The other keeps its bound and counts one request more, but reads the balance while strangers still wait, so the pool's test is the one that holds the long run. It asserts no time. No fault was planted for either.

A later review did find a way to the large budget: [paid-on-each-call](paid-on-each-call.md).

**Commits.** 968617e, 69acdba, 7172067.
