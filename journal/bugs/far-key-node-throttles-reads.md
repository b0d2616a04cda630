# far-key-node-throttles-reads: a key node that was idle but far away was taken for full

**State:** fixed

**Found by.** An independent test of the fix of [slow-key-nodes](slow-key-nodes.md), which caused it.

**How it showed.** One of four key nodes was dead, and another 1.5 s away. At 150 reads a second, only 43 to 91 were served in the first 10 s, and the median wait climbed to 8 s.

**Cause.** A gateway judged a node by the credit and the answers that it owed. It counted what was still on the wire as work that waited at the node.

**Fix.** Once a second, a gateway times a call that is no work for the key node, and takes the quicker of the last two for the round trip. What it has sent within that time does not count as waiting.
So that a node which is both far and slow is not swamped, that holds only up to the node's pace, with 32,768 limbs a second on top until it has proved slow. Near nodes are still chosen first.
The first case now has 150 served a second from the start, at a median wait of 1.6 s.
The first version also left the round trip out of the wait for a straggler, so that nodes just as far were asked in its place. `a_far_key_node_is_not_replaced_by_one_that_is_just_as_far` failed on it.

Two other ways were set aside on paper. The quickest reply on the stream itself creeps up under a queue that stands, and would then allow a longer one. Taking the round trip off the delay would let what is sent grow by only half in each round trip.

**Cost.** One small call a second from each gateway to each key node. A node that delays those calls gets more requests at once, within its own credit, and is chosen later. A stream still carries at most its credit in each round trip.

**Test.** The fleet's `an_idle_key_node_that_every_read_needs_costs_only_its_round_trip` failed before. `five_key_nodes_that_are_far_and_lack_cores_still_share_a_light_load` holds the earlier fix at a distance.
