# failover-behind-proxy: a dead replica behind a proxy was never left

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the key nodes, streams and chain client.

**How it showed.** Three replicas stood behind proxies that say 502 when theirs is down. One was killed, and up to half of the nodes stopped following the ledger for good.

**Cause.** Only status 503 counted as a replica's failure. Whatever else began to arrive kept the client where it was.

**Fix.** A client now stays only with a replica whose reply it could use. It leaves on status 429 or any 5xx, on a body that stalls or is not JSON-RPC, and on an internal error, and a read is then tried at each other replica.
It also leaves one that cannot give a header by its hash, or receipts that match their block. After a 5xx other than 503 a transaction may have been taken, so a later refusal of it proves nothing.

**Cost.** A read that every replica fails at is made once at each.

**Test.** `a_replica_that_is_down_behind_its_proxy_is_left`, with four more kinds of failure, `a_replica_that_has_lost_or_damaged_a_blocks_receipts_is_left`, and a new case in `a_refusal_does_not_count_if_an_earlier_endpoint_may_have_taken_the_transaction`.
All three fail without the fix. The first case, run again with real replicas and proxies: none of 14 nodes stopped following.

**Attack.** An independent review found another form: a replica that answers every call, stands still, and sets no mark, as a stuck client of another ledger does, or one behind a proxy that drops the header.
A follower that began there stayed for good, though a healthy replica was on its list. It now moves on after 15 s without a new block. `a_replica_that_answers_and_stands_still_is_left_though_it_does_not_say_so` fails without that.
The review only read the paths for mixed failures and repeated transactions, and found no fault. Code -32005 still moves nobody on, since it also refuses a search that is too wide; a follower that gets only that code leaves by the new rule.
The changed tests only gained cases.
A second independent review ran three healthy replicas whose blocks were 17 s apart, so that followers move on between any two blocks. `status` counted every node in each of four runs.
It read the rule for slow calls and paused processes, and found no fault. By reading, a command that follows no blocks still stays with a replica that stands still and sets no mark, and a follower stays with one that crawls.

**Commits.** 7707dae, 76b1781.
