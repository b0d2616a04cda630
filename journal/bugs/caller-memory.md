# caller-memory: one anonymous caller took a ledger node past 4 GB, in six ways
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the bundled ledger.

**How it showed.** With results that wait in a batch, unread WebSocket replies, silent streams, a huge `id`, millions of parameters, or unfinished WebSocket messages.

**Cause.** The ledger had a budget of its own, which counted only the finished part of a batch. Nothing counted what a request becomes when it is parsed.

**Fix.** That budget and the count of WebSockets are gone, and the ledger uses [the server's account](dripped-body.md). A result is charged from the moment at which its thread hands it over until it is sent.
A cached result counts against each caller that waits for it, but only once in the total, so many followers can still fetch one large block. A request may have 65,536 JSON values, which are counted before anything
is parsed. That covers ids, parameters, batches and filters alike. Subscriptions and both directions of a WebSocket are charged too.

**Cost.** A request with more than 65,536 values is refused. A call whose result finds no room fails with an error that says to try again. The cost in speed is unmeasured.

**Test.** The ledger's forms in `apps/cli/tests/caller_memory.rs`. The first case, run again with default settings on a debug build, where each had passed 4,096 MB:

| Case | `id` | `params` | `batch` | `websocket` | `frames` | `streams` |
|---|---|---|---|---|---|---|
| Peak, MB | 88 | 531 | 1,026 | 1,162 | 216 | 1,701 |

Replaced tests: the test of `budget.rs` and `unfinished_batches_share_one_budget_which_cached_results_do_not_use` went with the budget. The form "results behind a slow call" and
`a_buffer_that_many_replies_share_counts_once_and_until_the_last_is_sent` stand for them.

**Attack.** An independent review found a seventh form, which had no bound. The WebSocket library sets aside a frame's whole length when it reads the frame's head, and the allocator gives it pages that another connection has just used and freed.
So 14 bytes kept 10 MB, and 150 sockets took a node with 128 MB of room to 1,243 MB. A socket is now charged for the longest frame that it announces, even one that comes right behind its request for an upgrade.
The same attack then ended at its third socket, with the node at 45 MB (`a_websocket_pays_for_the_frame_that_it_announces_even_before_the_handshake_ends`, seen to fail before).
It costs a look at each byte that is read over HTTP/1 or a WebSocket, which is unmeasured. The review also found [stale-views](stale-views.md).
It read the batches and the lanes for deadlocks, and found none. It played no searches or reads over full blocks.

A second independent review attacked that repair on a real ledger node, and broke it. The meter took any connection that began with `PRI ` for HTTP/2, and did not look for frames in it. But `PRI / HTTP/1.1` is an ordinary request, and an upgrade can follow it.
80 such sockets added 804 MB to a node with 128 MB of room. The meter now wants the whole preface. The same attack then added 30 MB, and the test above has that case, which was seen to fail before. A third independent review read the meter's rule against the HTTP library's source, and played 22 beginnings of a connection, which [worn-connections](worn-connections.md) lists. It found no new hole. The changed tests only gained cases, and `caller_memory.rs` a wait for readiness after each form. That file was read, and not run again.
The rest held. Frames just under 64 KiB, which are not charged ahead, added 11 MB to a node with 16 MB of room. With 4 MB of room, honest traffic was all answered: requests, chunked bodies, an upgrade and a fragmented message sent byte by byte,
200 pipelined requests, and 6 MB of masked messages. The meter sits above TLS and never refuses bytes for what they look like, which was read, and only the older tests ran over TLS.

A fourth independent review measured real nodes with default settings and TLS, on a release build and a busy machine. Each form came from as many addresses as it had connections, and another caller's `/healthz` was answered during each.

| Growth with TLS, MiB | Ledger | Operator | Key node | Gateway |
|---|---|---|---|---|
| 15,000 handshakes that stop after 64 KB | 833 | 827 | 830 | 1,012 |
| Unfinished bodies | 1,048 | 1,037 | 1,038 | 56 |
| Silent streams | 1,129 | 1,029 | 843 | 3,305 |

No other form took more than the largest figure in its column. At the ledger and the operator the forms included handshakes in records of one byte, empty records, thousands of handshake messages in one record, unread pings of both protocols, and header blocks that never end.
At the ledger they also included large filters and many subscriptions. The attacker finished at most 5,000 handshakes for a form, so it never filled a node with small connections that had finished theirs.

It then filled the ledger's blocks, with 38 MiB of large logs or with up to 1.6 million empty ones. **The documented 1 GiB for a search was wrong.** One call on a fresh process took 1,684 MiB for a block's receipts, 1,661 for its logs,
344 for one transaction's receipt, and 401 for raw receipts. The documents also left out the newest blocks and their raw receipts. Both are corrected, and the stated total rose from 21 GiB to 27.
Raw receipts are now encoded without two further copies of their text.

| Peak of the process with full blocks, MiB | Before | After, on a debug build |
|---|---|---|
| Unread raw receipts | 4,853 | 2,623 |
| The same, compressed | 4,681 | 3,811 |
| Batches of them on WebSockets | stopped at 6,011 | 4,773 |
| Unread receipts, or logs, of blocks that are full of empty logs | 5,022 | not run |
| Receipts of all three kinds and large calls at once | not run | stopped at 9,576 |

A run was stopped once it was seen above 6 GB, so the stated total was not put to the test. The review also found [subscriber-keeps-blocks](subscriber-keeps-blocks.md) and [long-searches](long-searches.md).

A fifth independent review let a mixed attack run to its end, at 14 GiB. It then had searches charged as they grow ([uncharged-searches](uncharged-searches.md)). The same attack now ends at 8.9 GiB, and the stated total is 21 GiB again.

**Commits.** 13744db, 85f3a4b, 83e4490, 51da772.
