# same-address-lockout: an attacker who fills a node shuts out the callers at its own address
**State:** partly fixed

**Found by.** An independent review.

**How it showed.** An independent review filled a small server from one address. An ordinary caller at that address then got status 503, and so did a seat on a new connection. Nothing took the room from an attacker that stayed.
Callers at other addresses, and connections that a member already had, were served. Everyone behind one proxy or office router has one address. A replica's new connection, as after a change of leader, takes the same path, which was read and not played.
This broke promise L16 for those callers. No memory was taken beyond the limits, and no answer was wrong.
A flood of requests that wait for screening can fill a gateway in the same way.

**Cause.** [The account](dripped-body.md) took room only from another address or member. [A member is known](crowded-out-members.md) only once its first call has been let in.

**Fix.** The account knows how far each connection lags: what it has held for how long, less 30 s for each byte that it has moved. At a full node, a connection that lags gives way to another of its own address, or of an address that holds no more.
A connection that holds up to 256 KiB is not refused for what others hold. It has an eighth of the limit in reserve, and beyond that takes the room of whichever lags most, or else is oldest. So a member's first call is always read.

An honest crowd is spared in three ways. Work that moves its bytes does not lag. A small newcomer uses the reserve, and waits up to 2 s for a place, before it closes anything that keeps pace. And a connection has 10 s before it gives way to an equal, which is longer than a payslip takes.

Two simpler designs were dropped on paper. Under a time limit alone, an attacker keeps everything young with a few connections a second, since 200 bytes can be made to hold 6 MB. And if any traffic counted as progress, a dripped byte would do.
The first version looked through all connections for each caller. With 15,000 of them from as many addresses, a real operator then did not answer within 5 s. It now keeps a list of the 256 that lag most, for a tenth of a second. In the same case a ledger node then answered at once, where it had taken 3.4 s (one run each).

**Cost.** Each read and write takes the account's lock. That cost was not measured. A full node holds up to an eighth of its limit more, which is within the documented ceiling.
At a full node, an honest call that has waited for over 10 s can now be broken off, where the newcomer was refused before. A larger connection, such as a proxy's, can be broken off sooner, with all its calls.

**What stays open.** An attacker can still keep out calls that hold over 256 KiB at its own address. At the ledger that is a transaction of some 30 KB, so it can be a pay run's.
By calculation, with 1 GiB of room it needs some hundreds of small calls or new connections a second, or 35 MB a second of any bytes.
It can also break off a smaller call: at once if that call's connection is the oldest, and otherwise if it fills the node anew before the answer, or if the call lasts over 5 s while none of its own connections lags.
Two cures were dropped on paper. If a large call could take the room of one that keeps pace, an honest overload would finish nothing. If it could take only that of small connections, the attacker would use slightly larger ones.
Three more were built, and played on the account alone against three attackers with small connections. None was kept:

| Cure | Calls now and then | Keeps calls open | Reconnects | An existing test that it fails |
|---|---|---|---|---|
| A connection that is used again keeps its lag | Cured | Cured | Not | A connection in use is closed before an idle one |
| A large call takes the room of small idle connections | Cured | Not | Not | A crowd that keeps pace loses nothing to its own |
| It takes that of any small connection | Cured | Cured | Cured | The same |

The only one that cures all three lets anyone's large call break off the small calls at its address, which payslips are. That is the worse bug.
Processor time is another matter: see [same-address-flood](same-address-flood.md).

**Test.** The first cases, `a_caller_is_served_while_another_at_its_address_fills_the_server` and `a_seat_can_connect_while_a_stranger_at_its_own_address_fills_the_node`, now pass. New are `…fills_the_server_with_calls_as_small_as_its_own`,
`a_large_call_gets_the_room_of_another_at_its_address_that_reads_no_replies`, the end of `requests_that_wait_for_screening…` at a real gateway, and three tests of the rule in `room.rs`.
The first four were seen to fail with the new rule switched off. The others were run only with it.

Replaced tests: eight took a refusal at the attacker's own address, which was the bug, as the sign that a node is full. They now wait for the attacker's connection to be closed for another party, which happens only at a full node.
They are three in `node/tests/crowding.rs`, three in `callers.rs` and two in the ledger's `crowding.rs`. `requests_beyond_the_limit_are_shed` makes both calls on one connection. Three tests in `room.rs` use megabytes where they used bytes, so that their connections are not small.

**Attack.** An independent review broke the rule in four ways, each with a test of the account in `room.rs` that failed, and repaired them.

- A member's call closed that member's own quiet stream, if strangers had filled the node from many addresses. Now only addresses give way for lagging (`strangers_who_fill_the_room_do_not_make…`).
- Many addresses that each held a little less than an ordinary call's connection kept that call out. A small connection's own bytes no longer count against it (`a_small_call_gets_room_from_many_addresses…`).
- 256 idle connections filled the list of those that lag most, so nobody could be found who held a request's place. There is now a list for each resource (`idle_connections_that_lag_most…`).
- The account passed its ceiling: see [shared-buffer-credit](shared-buffer-credit.md).

A second review broke the last of those repairs, as its entry tells. It read the other three, ran no attack on them, and found no way to break them.
It noted two costs. A member that holds over 64 times as much as any address is refused at a full node until it holds less. And while few connections hold a resource that has run out, each ask looks through all connections, which was not measured.

The first review also showed what stays open, with `a_large_call_gets_room_from_small_connections_at_its_address_that_call_now_and_then`, which is expected to fail.
By reading, the lock cannot deadlock: a connection's lock is always taken before the account's, and nothing waits under either. At a full node each ask still looks through all addresses under that lock. That was not measured.

A real ledger node with a limit of 64 MiB then took 270,000 connections from tens of thousands of addresses in a minute, in four forms: small unfinished bodies, small results behind a loop, pipelined calls that are never read, and padded loops.
It grew by 184 MiB, which is within three times the limit, and answered all 533 honest probes. `caller_memory.rs` passed on an overloaded machine.

The six replaced tests in the node's `crowding.rs` and `callers.rs` each failed against a fault planted in what it first guarded: uncharged bodies, announced frames and HTTP/2 after empty lines, and seats that get no account or never leave it. The other six were read, and are as strict.

**Commits.** a6df2d6, a922627.
