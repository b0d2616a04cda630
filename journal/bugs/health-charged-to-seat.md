# health-charged-to-seat: a stranger's calls on a shared connection counted as a member's
**State:** fixed

**Found by.** An independent review of the fix of [crowded-out-members](crowded-out-members.md).

**How it showed.** A proxy's connection carries a seat's call, and then a stranger's to `/healthz`, `/readyz` or `/metrics`. What the stranger made the node hold stayed in the seat's account. An independent review saw it by reading, and a test then showed it.
The ledger did the same for a path that it does not know.

**Cause.** [A connection leaves a member's account](crowded-out-members.md) when a call shows no credential. Those routes were added outside the layer that looks.

**Fix.** They are inside it. At the ledger, so are unknown paths, and every method on the replicas' path.

**Cost.** None.

**Test.** `a_strangers_call_for_health_on_a_connection_that_a_seat_used_is_not_charged_to_the_seat`, and the unknown path in the ledger's `a_replica_is_heard_while_a_stranger_at_its_own_address_fills_the_node`. Both failed before.

**Attack.** An independent review read the routes of the nodes and of the ledger, and found none left outside that layer.

**Commits.** a6df2d6.
