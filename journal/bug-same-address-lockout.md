# same-address-lockout: an attacker who fills a node shuts out the callers at its own address
**State:** fixed

**How it showed.** An independent review filled a small server from one address. An ordinary caller at that address then got status 503, and so did a seat on a new connection. Nothing took the room from an attacker that stayed.
Callers at other addresses, and connections that a member already had, were served. Everyone behind one proxy or office router has one address. A replica's new connection, as after a change of leader, takes the same path, which was read and not played.
This broke promise L16 for those callers. No memory was taken beyond the limits, and no answer was wrong.
A flood of requests that wait for screening can fill a gateway in the same way.

**Cause.** [The account](bug-dripped-body.md) took room only from another address or member. [A member is known](bug-crowded-out-members.md) only once its first call has been let in.

**Fix.** The account knows how far each connection lags: what it has held for how long, less 30 s for each byte that it has moved. At a full node, a connection that lags gives way to another of its own address, or of an address that holds no more.
A connection that holds up to 256 KiB is never refused. It has an eighth of the limit in reserve, and beyond that takes the room of whichever lags most, or else is oldest. So a member's first call is always read.

An honest crowd is spared in three ways. Work that moves its bytes does not lag. A small newcomer uses the reserve, and waits up to 2 s for a place, before it closes anything that keeps pace. And a connection has 10 s before it gives way to an equal, which is longer than a payslip takes.

Two simpler designs were dropped on paper. Under a time limit alone, an attacker keeps everything young with a few connections a second, since 200 bytes can be made to hold 6 MB. And if any traffic counted as progress, a dripped byte would do.
The first version looked through all connections for each caller. With 15,000 of them from as many addresses, a real operator then did not answer within 5 s. It now keeps a list of the 256 that lag most, for a tenth of a second. In the same case a ledger node then answered at once, where it had taken 3.4 s (one run each).

**Cost.** Each read and write takes the account's lock. That cost was not measured. A full node holds up to an eighth of its limit more, which is within the documented ceiling.
At a full node, an honest call that has waited for over 10 s can now be broken off, where the newcomer was refused before. A larger connection, such as a proxy's, can be broken off sooner, with all its calls.
An attacker can still outrun others. By calculation, with 1 GiB of room it must move 35 MB a second, or open some hundreds of connections a second, to keep out calls of over 256 KiB at its own address. To break off a smaller call it must fill the node anew before that call is answered, or, if the call lasts over 5 s, keep all its own connections from lagging.
Processor time is another matter: see [same-address-flood](bug-same-address-flood.md).

**Test.** The first cases, `a_caller_is_served_while_another_at_its_address_fills_the_server` and `a_seat_can_connect_while_a_stranger_at_its_own_address_fills_the_node`, now pass. New are `…fills_the_server_with_calls_as_small_as_its_own`,
`a_large_call_gets_the_room_of_another_at_its_address_that_reads_no_replies`, the end of `requests_that_wait_for_screening…` at a real gateway, and three tests of the rule in `room.rs`.
The first four were seen to fail with the new rule switched off. The others were run only with it.

Replaced tests: eight took a refusal at the attacker's own address, which was the bug, as the sign that a node is full. They now wait for the attacker's connection to be closed for another party, which happens only at a full node.
They are three in `node/tests/crowding.rs`, three in `callers.rs` and two in the ledger's `crowding.rs`. `requests_beyond_the_limit_are_shed` makes both calls on one connection. Three tests in `room.rs` use megabytes where they used bytes, so that their connections are not small.

**Attack.** Not yet attacked.
