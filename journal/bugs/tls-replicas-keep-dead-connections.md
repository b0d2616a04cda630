# tls-replicas-keep-dead-connections: over TLS, connections that went silent stopped the ledger for good
**State:** fixed

**Found by.** An independent tester of the core.

**How it showed.** Three replicas called each other over `https`, through a TCP proxy on each link. Once, the proxies forgot their connections without closing them. New connections worked at once, but no block came in the 70 s of the run. Without TLS the longest gap was 3.0 s.

**Cause.** Over TLS the ordinary client agreed on HTTP/2, and sent no pings. A call that timed out ended only its stream, so every later call went into the same dead connection. Every call to the ledger's JSON-RPC, from any node or command, used that client too.

**Fix.** The ordinary client offers only HTTP/1.1, which it always spoke without TLS. A call that times out then takes its connection with it. The client for the other calls between nodes, and for gateways, keeps HTTP/2: it has pings. Nothing changes without TLS.

The first case now gives 68 blocks in 70 s, with a longest gap of 3.0 s. With 120 ms each way on every link the gap is 3.3 s.

**Cost.** Over TLS, calls to the ledger that are open at once each need a connection, with its handshake and its [128 KiB](../../docs/capacity.md#what-callers-can-make-a-node-hold) at the ledger. This was not measured under load. A proxy before the ledger must take HTTP/1.1.

**Test.** `an_ordinary_client_leaves_a_silent_connection` in `crates/node/tests/silent_connections.rs`, which was seen to fail before. Its twin for the client with pings passed before and after.

**Attack.** An independent tester reran both cases. The replicas made 38 blocks in 40 s, with a longest gap of 2.9 s. Nodes that reached the ledger through such a proxy kept up for the 70 s watched, and `pay` and `payslip` succeeded. With the proxy forgetting its connections every 1 to 5 s, five rounds of `pay`, `payslip` and `status` all succeeded, in 2 to 14 s each. Nothing new was found. Load over TLS was not tried.

**Commits.** f63fb38.
