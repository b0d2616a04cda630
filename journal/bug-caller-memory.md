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

**Attack.** Not yet attacked.
