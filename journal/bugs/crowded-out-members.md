# crowded-out-members: strangers' idle connections at the followers stopped blocks
**State:** fixed

**Found by.** An independent review of the fix of [dripped-body](dripped-body.md).

**How it showed.** An independent review opened idle connections to the two followers of a ledger with 16 MB of room, from the replicas' own address, and then from 1,000 others. In 25 s the leader made 3 and 4 blocks of 125.

**Cause.** [The account](dripped-body.md) knew only addresses. A replica was refused with a stranger at its address, and among many small strangers it was the hog. Seats at operators and key nodes were treated alike.

**Fix.** A connection that has shown a seat's credential or the replicas' secret moves to an account of that member, which may hold as much as 64 addresses. A bad seat that holds more than that still loses connections.

**Cost.** A bad seat can take room from strangers that it could not take before. A new connection is a stranger's until its first call is read, so at a node that was full it waited if the attacker had its very address, or thousands of others. That was [same-address-lockout](same-address-lockout.md).
Those who follow the ledger have no credential there, and count by address.

**Test.** `a_replica_is_heard_while_a_stranger_at_its_own_address_fills_the_node` and `a_seat_is_served_while_a_stranger_at_its_own_address_fills_the_node`, both seen to fail before, and a test of the weights in `room.rs`.
The first case, run again: 125 blocks of 125, in both forms.

**Attack.** An independent review read the checks of the credential and the secret, and found no way to forge either. But a stranger passed for a member on a connection that had once carried the member's call, as a proxy's does.
Its upload then filled the seat's account, and the seat was refused on its own connection too. A connection now stays a member's only while all its calls are that member's, and then returns to its address for good.
`a_stranger_does_not_pass_for_the_seat_whose_call_a_proxy_carried_on_the_same_connection` was seen to fail before. The ledger's test above has the same case for replicas, which was run only with the repair. A third independent review ran the seats' tests again, and otherwise only read. No honest node loses its account: a replica's client calls one path, and a seat shows its credential on every call.
The rule had an exception, which became [health-charged-to-seat](health-charged-to-seat.md). The changed tests only gained cases.

**Commits.** 85f3a4b, 83e4490.
