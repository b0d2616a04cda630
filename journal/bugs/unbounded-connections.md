# unbounded-connections: a client opened a connection for every call in flight
**State:** fixed

**Found by.** Setting up `payday-quarter` on 40 machines, and an independent review of what the code assumes of its surroundings.

**How it showed.** Across real machines the benchmark could not set up 1,500 firms: "Cannot assign requested address". On one machine, thousands of firms gave "Too many open files".
Loopback reuses ports, and so hid the first. And 100 clients of a follower took it from 23 open files to about 1,000, since it passed each call to the leader on a connection of its own.

**Cause.** Calls to the ledger use HTTP/1.1, where each call in flight holds a connection. Nothing bounded those calls, and the client kept only 16 idle connections. So every burst opened thousands and closed them, and each then held its port for a minute.

**Fix.** Every client now bounds its calls in flight, and keeps what it has opened for the next burst.

| Client | Before | Now |
|---|---|---|
| The ledger's, in Rust | No bound; 16 kept | 64 calls of each method, and as many again for each follower. All are kept for 5 s. |
| The ledger's, in TypeScript | No bound | 64 calls of each method |
| A replica's, for forwarded calls | No bound | 64 transactions and 64 nonces, beside the 64 copies. Raft has a pool of its own. |
| The registrar's | A new client for each request | One client, and 64 requests |
| The gateways', in Rust | The square root of the calls | The same, up to 256 connections |
| The gateways', under Node | One for each read and gateway | 512 reads for a process |
| A node's, for its peers | One HTTP/2 connection and one stream of each class | Unchanged |

A limit by method needs no list of which calls are slow: searches that never end cannot keep a header or a transaction waiting. The follower has its own limits, because it asks for the same receipts as others do.
A call that waits for its turn fails only when a whole time-out passes with no reply to its method, so a long queue that moves is no error, and an outage ends the whole queue at once.

A call keeps one permit while it is repeated on further connections. With a permit for each attempt, 64 calls on [silently dead connections](tls-replicas-keep-dead-connections.md) would have kept their own repeats out for 15 s.
So while an endpoint is silent a call may hold four connections, and a call for a header fifteen.

A refusal sometimes has to wait for the next block. It waited at the leader, where 64 such transactions would have held all of a follower's permits. The leader now says "not yet", and the replica that was called waits.

**Also considered.** HTTP/2 would need one connection. But proxies before a ledger are promised HTTP/1.1, and its pings take 20 s to find a dead connection that a repeat leaves in one.

**Cost.** Over a round trip of 100 ms, one client makes at most 640 calls of one method a second, unless it batches them. A follower's queue for the leader is first come, first served, like the leader's own. A client that it keeps waiting for a second goes to the next replica.

**Test.** In `crates/chain/tests/ledgers/connections.rs`, `bursts_of_calls_share_a_few_connections` and `calls_that_wait_for_a_silent_endpoint_give_up_without_connecting` were seen to fail before; the second opened 1,000 connections.
`calls_that_never_end_hold_up_neither_a_send_nor_the_follower` guards the fix, and passed before it. `a_follower_passes_on_thousands_of_calls_over_a_few_connections` in `devnet/ledger/tests/node/forwarding.rs` failed with 407.
`sdk/test/transport.test.ts` has the first two for TypeScript, which were seen to fail too.
