# poor-gateway-lockout: once strangers had spent their tenth, a reader without a quota never got its turn
**State:** partly fixed

**How it showed.** In a test of the pool, a stranger with five contracts kept requests waiting at a gateway whose [tenth for best effort](bug-gateway-gas.md) was spent. A reader without a quota asked anew every hour, which is as long as a client's request lasts. In two days 37 of the stranger's requests were sent, and none of the reader's.
That breaks promises R17 and Q1. With one ether, at a gwei, two contracts would outlast a client's default deadline, and 40 its request's hour (worked out). A request that did stay beyond its expiry was paid for, only for the ledger to refuse it.

**Cause.** A flow lost its place in the queue for gas when its last request left. So a reader was served only if a single call outlasted a whole round of the stranger's flows. And nothing took an expired request out of that queue.

**Fix.** In that queue, a flow that leaves unserved and comes back stands as if it had stayed. That gives a stranger's flow no turn that staying would not. A request that expires while it waits is told so, and costs nothing.

But for the open case at the end, what is left costs time. Each flow that waits has a turn, and a reader whose turn has come must still stay, or ask again within a minute, until the gas for its own request has come back: 95 s for a small one in that example. Requests for several public values at once share one flow with all strangers, so a reader should ask for one at a time, as the documents say.

**Cost.** The gateway remembers the places of the last 65,536 flows that left, in about 6 MB at most (worked out). A restart forgets them, and also gives a new tenth.

**Test.** The pool's `a_reader_without_a_quota_who_has_to_ask_again_keeps_its_turn_at_a_poor_gateway` is the first case, and `a_request_that_expires_while_it_waits_for_gas_is_told_so_and_costs_none` the second. Both failed before. `a_place_that_is_kept_is_good_for_one_turn` holds the queue. Nothing was played on real processes.

**Attack.** An independent review saw both tests fail without the fix, and broke it in the pool. A reader whose request cost more than an hour's refill was not served in two days: each time that it asked anew, the stranger's small requests took what had been saved up for it.
Now those savings are kept for a minute. The money goes on accruing meanwhile, so the others lose only that minute. The tests are `gas_that_was_saved_up_for_a_wide_request_is_kept_while_its_reader_asks_again`, which failed before, and `gas_that_was_saved_up_for_a_reader_who_stays_away_goes_to_the_next`.
By reading, kept places do give a stranger something: it can hold a turn for each of its contracts, up to 65,536, where the pool has room for about 3,000 that stay. Each is good once, so that costs a reader time only.
A second review attacked the savings in the pool. In 19 random runs of 400 calls, hang-ups and pauses, best effort never spent more than its tenth and what had come back of it.
But the savings also held up requests whose turn came *before* the one that they were for. While a stranger's wide request waited, each small one waited 59 s, though the money was there. Now they hold up only later turns.
`gas_that_is_saved_up_for_a_wide_request_holds_up_none_whose_turn_comes_before_it` failed before. A stranger whose turn has come can still hold up later ones by looking in once a minute, for as long as it could by staying: until the gas for its one request has come back.

A third review broke that repair in the pool. Whichever request last had to wait replaced the savings with its own. So in the moment between two calls of a reader, a stranger could look in, hang up, and spend the reader's savings on a small request whose turn came later.
It worked with a wide request of a later turn, and with one of an earlier turn that cost just more than was there. Now the savings keep the highest cost and the first turn of all that waited, until one of that turn or a later one is paid for, or none has waited for a minute.
That can cost a request one more minute after its own gas has come back. `a_stranger_who_looks_in_while_a_reader_asks_again_frees_none_of_its_savings` failed before in both ways.

A fourth review found no fault that this repair had brought. In 20 random runs of 300 calls, hang-ups, pauses and changes of price, nothing panicked, best effort kept to its tenth and what came back of it, and no request that stayed was left waiting.
But it showed in the pool what the third had suspected, and that is open.

**What is still open.** A stranger who hangs up unserved keeps its place, and can use it again and again. From an early place it stands first with a request that costs just more than is there, so nothing is saved up for the reader behind it.
It chooses that cost so that the gas is complete between two of the reader's calls. It then hangs up, spends the gas under another contract, and stands first again.
A reader who asked every hour, and was away for six seconds each time, was not served in two days, while the stranger had a request paid for every hour. That held for one handle as for eight, so the request need not be costly. It breaks R17 and Q1.
The stranger must hit every gap: a reader who was there when the gas was complete was served, as was one with nobody standing first. So, by reading, a reader gets round it by beginning its next call before the last one ends. Reads with a quota and direct reads do not wait for this gas.
`a_stranger_who_stands_first_and_spends_between_a_readers_calls_does_not_starve_it` is expected to fail. Nothing was played on real processes, where the stranger would have to foresee the gaps and work out what the gateway has left.

No further repair was built. The one to try, on paper only, is to let a flow that hangs up while it stands first lose its place to those that waited behind it. It must not cost an honest reader who stands first its savings.

**Commits.** 977206a, b0e479e, f7415a1, 4c1e803.
