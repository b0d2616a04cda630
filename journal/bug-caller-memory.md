# caller-memory: one anonymous caller took a ledger node past 4 GB, in six ways
**State:** fixed

**How it showed.** With results that wait in a batch, unread WebSocket replies, silent streams, a huge `id`, millions of parameters, or unfinished WebSocket messages.

**Cause.** The ledger had a budget of its own, which counted only the finished part of a batch. Nothing counted what a request becomes when it is parsed.

**Fix.** That budget and the count of WebSockets are gone, and the ledger uses [the server's account](bug-dripped-body.md). A result is charged from the moment at which its thread hands it over until it is sent.
A cached result counts against each caller that waits for it, but only once in the total, so many followers can still fetch one large block. A request may have 65,536 JSON values, which are counted before anything
is parsed. That covers ids, parameters, batches and filters alike. Subscriptions and both directions of a WebSocket are charged too.

**Cost.** A request with more than 65,536 values is refused. A call whose result finds no room fails with an error that says to try again. The cost in speed is unmeasured.

**Test.** The ledger's forms in `crates/cli/tests/caller_memory.rs`. The first case, run again with default settings on a debug build, where each had passed 4,096 MB:

| Case | `id` | `params` | `batch` | `websocket` | `frames` | `streams` |
|---|---|---|---|---|---|---|
| Peak, MB | 88 | 531 | 1,026 | 1,162 | 216 | 1,701 |

Replaced tests: the test of `budget.rs` and `unfinished_batches_share_one_budget_which_cached_results_do_not_use` went with the budget. The form "results behind a slow call" and
`a_buffer_that_many_replies_share_counts_once_and_until_the_last_is_sent` stand for them.

**Attack.** An independent review found a seventh form, which had no bound. The WebSocket library sets aside a frame's whole length when it reads the frame's head, and the allocator gives it pages that another connection has just used and freed.
So 14 bytes kept 10 MB, and 150 sockets took a node with 128 MB of room to 1,243 MB. A socket is now charged for the longest frame that it announces, even one that comes right behind its request for an upgrade.
The same attack then ended at its third socket, with the node at 45 MB (`a_websocket_pays_for_the_frame_that_it_announces_even_before_the_handshake_ends`, seen to fail before).
It costs a look at each byte that is read over HTTP/1 or a WebSocket, which is unmeasured. The review also found [stale-views](bug-stale-views.md).
It read the batches and the lanes for deadlocks, and found none. Searches and reads over full blocks were not played, so the sizes for threads in docs/ledger.md remain estimates.

A second independent review attacked that repair on a real ledger node, and broke it. The meter took any connection that began with `PRI ` for HTTP/2, and did not look for frames in it. But `PRI / HTTP/1.1` is an ordinary request, and an upgrade can follow it.
80 such sockets added 804 MB to a node with 128 MB of room. The meter now wants the whole preface. The same attack then added 30 MB, and the test above has that case, which was seen to fail before. A third independent review read the meter's rule against the HTTP library's source, and played 22 beginnings of a connection, which [worn-connections](bug-worn-connections.md) lists. It found no new hole. The changed tests only gained cases, and `caller_memory.rs` a wait for readiness after each form. That file was read, and not run again.
The rest held. Frames just under 64 KiB, which are not charged ahead, added 11 MB to a node with 16 MB of room. With 4 MB of room, honest traffic was all answered: requests, chunked bodies, an upgrade and a fragmented message sent byte by byte,
200 pipelined requests, and 6 MB of masked messages. The meter sits above TLS and never refuses bytes for what they look like, which was read, and only the older tests ran over TLS.

**Commits.** 13744db, 85f3a4b, 83e4490.
