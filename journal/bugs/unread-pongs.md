# unread-pongs: a WebSocket that pinged and never read filled a node's memory
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the key nodes, streams and chain client.

**How it showed.** One anonymous socket added over 1 GB to the ledger in seconds. Both ends of a stream between nodes kept their pongs too.

**Cause.** The write buffer had no bound, and a connection left the server's account when it became a WebSocket.

**Fix.** The socket itself now holds its place in [the account](dripped-body.md), so a WebSocket is charged and can be cut off like any connection. The ledger reads nothing more until a pong has left.
A stream between nodes must read while it writes, so its write buffer is bounded to 2 MiB at both ends.

**Cost.** None.

**Test.** `node/tests/pings.rs`, and the form "unread pongs" in `apps/cli/tests/caller_memory.rs`. The first case, run again: 1 MB at the ledger, which closed the socket after 10 s, and 5 MB at a key node.

**Attack.** An independent review read both kinds of socket and ran the form again on a ledger node, a key node and an operator. The pongs held.
But a WebSocket of the ledger could not always be cut off, which is [cut-off-lingers](cut-off-lingers.md).

**Commits.** 13744db.
