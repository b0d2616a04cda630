# stale-views: a busy WebSocket kept old blocks in a ledger node's memory, at no charge
**State:** fixed

**Found by.** An independent review of the fix of [caller-memory](caller-memory.md).

**How it showed.** An independent review found it in the code. A socket kept its last view of the chain for as long as its batch ran, and a batch of calls that loop can run for hours.
With a new socket every few blocks, a stranger could have kept every block in memory. The growth itself was not measured.

**Cause.** Whether a subscriber had fallen too far behind was asked only between requests.

**Fix.** It is now asked at each new block, whatever the socket is busy with. A subscriber that is too far behind is closed, and a socket without subscriptions moves on to the new view.

**Cost.** Such a subscriber no longer gets the reply to its slow request before it is closed.

**Test.** `a_subscriber_that_is_busy_keeps_no_old_blocks_and_any_other_socket_gets_its_reply`, seen to fail before.

**Attack.** An independent review ran the test again, and read the rest, looking for another holder of old views. Calls that wait in a lane take their view only when they run, and a send ends within 10 s.
A subscriber is closed only once the node holds none of the blocks that it last heard of, when the next announcement would have closed it anyway. It found nothing, and did not measure memory.
A later review did, and found [subscriber-keeps-blocks](subscriber-keeps-blocks.md).

**Commits.** 85f3a4b.
