# dripped-body: a body sent byte by byte cost any node 4 KB for each byte
**State:** fixed

**Found by.** Independent reviews of b897c52, which looked at the gateways and read clients; and at the key nodes, streams and chain client.

**How it showed.** 200 KB, sent a byte at a time, added over 700 MB to a gateway, a ledger node, a key node or an operator. Tiny HTTP/2 frames and unfinished HTTP/1 headers did the same.

**Cause.** The limits counted what was declared, and not what was held. Each byte was a slice that kept a whole read buffer alive, and connections, headers and streams cost nothing.

**Fix.** `crates/node` keeps one account (`room.rs`), to which everything is charged in bytes. This bug, `caller-memory`, `unread-pongs`, `unread-copies` and `open-files` share it.
- A body is copied into pieces of 16 KiB as it comes, and is charged twice more when it is whole, for its joined and its decoded form (`exchange.rs`).
- What the HTTP and WebSocket libraries hold cannot be seen. So the socket is charged the most that the bytes read from it can have made them hold (`meter.rs`). Those factors come from reading the libraries, and the test holds them against a real process.
- New requests stop at the limit, and those inside may grow by a quarter more. Otherwise a full node could not send the replies that would empty it.
- An address that crowds out another used to lose all its connections. Now it loses only its largest, as many as the other needs, since it may be an office.

**Cost.** Each body is copied once more, and its sender must manage 16 KiB in each idle period. HTTP/1 headers may have 32 KiB, where they had 400. Requests now count against `buffered_bytes`, so an operator, a key node
or the ledger holds about 130,000 at once, and a gateway's default rose to 4 GiB. Its cost in speed was measured only at a gateway, [together with another fix](ungated-flood.md). Callers who share an address with an attacker are still refused with it while the node is full.

**Test.** `no_caller_makes_a_node_hold_more_than_its_limits_or_keeps_another_out` in `apps/cli/tests/caller_memory.rs`, and the tests in `room.rs`.
The first case, run again: over 400,000 dripped bytes added 1 MB to a key node and to the ledger, and 81,000 added nothing to a gateway.
Replaced tests: `a_body_that_comes_byte_by_byte_takes_no_more_memory_than_the_limits_allow` and `node/tests/uploads.rs` are now the form "dripped bodies", on all four kinds of node.
`equals_are_refused_and_a_hog_is_cut_off_and_everything_is_given_back` follows the account's new calls.

**Attack.** An independent review played new forms against a real ledger node with 128 MB of room. Floods of empty, one-byte and 256-byte HTTP/2 frames added under 10 MB, and headers that were compressed 30 to 1 added 120 MB.
One form broke the ceiling of three times the limit: trailers behind a body that no handler reads, of which 500 bytes become 36 KiB that stay as long as the stream does. They added 560 MB.
Such a request now costs 48 KiB more, and the same attack adds 63 MB (`a_body_that_nobody_reads_pays_for_the_trailers_that_may_follow_it`, seen to fail before).
A second independent review attacked that repair with trailers of 440 different names, whose table is larger. They added 59 MB with 128 MB of room. It also read that every handler of a POST reads its body, or returns, before it waits.
The review also found [cut-off-lingers](cut-off-lingers.md), [crowded-out-members](crowded-out-members.md) and [worn-connections](worn-connections.md).
The replaced tests were judged from their descriptions and from the forms that stand for them, and nothing was found missing.

`caller_memory.rs` failed where only 1,024 files may be open, since it opened up to 8,192 sockets. It now attacks the nodes one after another there, with as many sockets as it may have, which is still more than a node may accept.
It also asks `/healthz` in place of `/readyz` whether another caller is let in, since readiness lapses on a busy machine. It then passed with 1,024 files, on one core, on two, and at a load of 200 on 32.
The second review checked that change. No bound moved, and the cap on sockets does nothing where 2,408 files may be open. `/healthz` passes through the same account, but the test no longer showed that a node stays ready.
It now also waits for `/readyz` while the stranger keeps all that it has.

**Commits.** 13744db.
