# one-key-node-without-a-share-stops-up: `up` stopped a network that had its quorums
**State:** fixed

**Found by.** An independent test of the operators' tools.

**How it showed.** One key node had missed a share. `up` waited 300 s for it, and then stopped all nodes. The cure, a refresh, needs them running.

**Cause.** `up` waited for every node.

**Fix.** Once the quorums and the gateways are ready, and no other node has got ready for 30 s, it goes on and names the rest. A first start still needs all. A node that exits still stops it, since that is a bad configuration or an alarm.

**Cost.** Such a start takes 30 s longer.

**Test.** `local::up_needs_no_key_of_those_who_left_and_goes_on_without_a_member_that_does_not_get_ready`. The script that showed it passes.
