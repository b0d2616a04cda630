# poor-gateway-lockout: once strangers had spent their tenth, a reader without a quota never got its turn
**State:** fixed

**Found by.** An independent review of the fix of [gateway-gas](gateway-gas.md).

**How it showed.** In a test of the pool, a stranger with five contracts kept requests waiting at a gateway whose [tenth for best effort](gateway-gas.md) was spent. A reader without a quota asked anew every hour, which is as long as a client's request lasts. In two days 37 of the stranger's requests were sent, and none of the reader's.
That breaks promises R17 and Q1. With one ether, at a gwei, two contracts would outlast a client's default deadline, and 40 its request's hour (worked out). A request that did stay beyond its expiry was paid for, only for the ledger to refuse it.

**Cause.** A flow lost its place in the queue for gas when its last request left. So a reader was served only if a single call outlasted a whole round of the stranger's flows. And nothing took an expired request out of that queue.

**Fix.** In that queue, a flow that leaves unserved and comes back stands as if it had stayed. That gives a stranger's flow no turn that staying would not. A request that expires while it waits is told so, and costs nothing.

For a minute, a flow that has left also stays in the queue, as [the last repair](#the-last-repair) tells. What is left costs time. Each flow that waits has a turn, and a reader must stay, or ask again within a minute, until its own has come: 95 s for each small request in that example. Requests for several public values at once share one flow with all strangers, so a reader should ask for one at a time, as the documents say.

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
But it showed in the pool what the third had suspected.

A stranger who hung up unserved kept its place, and could use it again and again. From an early place it stood first with a request that cost just more than was there, so nothing was saved up for the reader behind it.
It chose that cost so that the gas was complete between two of the reader's calls. It then hung up, spent the gas under another contract, and stood first again.
A reader who asked every hour, and was away for six seconds each time, was not served in two days, while the stranger had a request paid for every hour. That held for one handle as for eight, so the request need not be costly. That broke R17 and Q1.

## The last repair

**Cause.** All four faults had one root. Between two calls a reader was not in the queue, and each rule about savings tried to guess what it would have got there.

**Fix.** The savings are gone. When a flow's last request leaves, it stands in the queue for another minute, and the flow's next request takes its place. If its turn comes meanwhile, the turn is used up as if the request had been sent.
The money is then owed to that flow until the minute ends: nobody else may spend it, and the flow's next request goes at once if it takes no more gas. If the price has risen, it waits for the rest and keeps its turn.
So a reader who asks again within a minute is never out of the queue. Money goes only to turns before its own, and each of those is good once. A stranger gains nothing by hanging up that staying would not give it.

**Cost.** A flow that has hung up can hold up later turns for the rest of its minute. A reader who is away for longer still keeps its place, unless its turn came in that minute; then it begins at the back. A stranger can see to it that a reader who keeps leaving for longer is not served.
Both clients call again within 45 s while a read lasts. Owed turns can be taken together, so up to a minute's `best_effort_gas_per_s` can be sent at once, always within the tenth.
The gateway remembers up to 65,536 absent flows, in about 25 MB more at most (estimated). A stranger who brings more flows than that within one gap still pushes the reader's out.

**Test.** `a_stranger_who_stands_first_and_spends_between_a_readers_calls_does_not_starve_it` is the case above, unchanged, and now passes.
In `however_a_stranger_comes_and_goes_a_reader_waits_one_round_and_the_tenth_is_kept`, a stranger calls and hangs up at random, and money comes only in the reader's gaps. It bounds the gas that each flow gets before the reader, the reader's wait, and all that is spent. It has 20 seeds, and passed once with 300.
`a_turn_that_comes_while_its_reader_is_away_is_kept_for_a_minute_and_for_no_wider_request` and `a_turn_that_is_owed_outlasts_a_rise_in_the_price_and_holds_nobody_up_if_it_can_never_be_paid` hold the edges.
All four fail without the repair, and the random one also fails if an owed turn is not charged. Nothing was played on real processes.

One test was replaced. `a_stranger_who_looks_in_while_a_reader_asks_again_frees_none_of_its_savings` wanted the money to go past a flow with an earlier turn that had hung up seconds before. A gateway cannot tell that flow from an honest reader, so that was this bug.
It now lets that flow's minute pass, and still wants the reader's request, and no other, to be paid for.

**Attack.** An independent tester played the last repair on real processes, with the SDK as the reader, and found no fault. Top-ups stood for the day's refill, and came only between the reader's calls.
Against the stranger who stands first and spends in each gap, the reader was served in 5 of 12 calls. With the repair taken out it was served in none, and the stranger in all 12.
Against a stranger who called and hung up at random about 800 times in four minutes, every third or fourth call was served, with the right values. The gateway kept within its tenth, reads with a quota took at most 1.5 s, and all seven requests that stayed were served after a large top-up.
Changes of price, reorganizations and several gateways were not played.

The tester also checked the replaced test, and finds it as strict about the fault that it is for. On the code from before the third review's repair it still fails in both ways, as it does if absent flows are dropped, or kept for two minutes.
It allows one thing more, which is the cost above: the reader may wait out the minute of a flow with an earlier turn. It and the four tests above passed 10 of 10 runs on a crowded machine.

**Commits.** 977206a, b0e479e, f7415a1, 4c1e803, af6f688.
