# same-address-lockout: an attacker who fills a node shuts out the callers at its own address
**State:** open

**How it showed.** An independent review filled a small server from one address. An ordinary caller at that address then got status 503, and so did a seat on a new connection. Nothing takes the room from an attacker that stays.
Callers at other addresses, and connections that a member already had, were served. Everyone behind one proxy or office router has one address. A replica's new connection, as after a change of leader, takes the same path, which was read and not played.
This breaks promise L16 for those callers. No memory is taken beyond the limits, and no answer is wrong.

**Cause.** [The account](bug-dripped-body.md) takes room only from another address or member. [A member is known](bug-crowded-out-members.md) only once its first call has been let in.

**Fix.** None was tried. Closing the address's largest connection would not do, since an attacker can use many that are as small as an honest one.
Members could get a port of their own, or a small reserve in which a new connection's first headers are read. Ordinary callers can be told apart only by an address that a trusted proxy passes on.

**Cost.** None.

**Test.** `a_caller_is_served_while_another_at_its_address_fills_the_server` and `a_seat_can_connect_while_a_stranger_at_its_own_address_fills_the_node`, in `crates/node/tests`, are expected to fail.

**Attack.** There is no fix to attack.
