# uncharged-searches: each running search held up to 1.7 GiB that no account counted
**State:** fixed

**Found by.** An independent review of the fix of [caller-memory](caller-memory.md).

**How it showed.** An independent review filled a real ledger node's blocks, some with 1.4 million empty logs and the rest with large ones. Then it made nine kinds of call at once, 16 of each at a time, each from a new address, and read no reply:
searches of one block and of all, a block's receipts over HTTP and WebSocket, batches of single receipts, raw receipts in two ways, large `eth_call`s, and subscriptions to all logs. The node peaked at 14 GiB.
That was within the stated total, but only because the total allowed each search 1.8 GiB beside the callers' account.

**Cause.** A search gathered all its logs, then wrote all their text, and only then was charged. A block's receipts and a subscriber's logs were made in the same way.
A search also kept the view with which it began, and so the newest 15 blocks of that moment, however long it ran. No stated total counted those.

**Fix.** Logs are decoded one transaction at a time, and written straight into a result that is charged for each megabyte as it grows. So a search ends when the room does, or when its connection is cut off.
A search takes a new view for each final block, which is the same in all of them. The blocks that are not final still come from one view.

**Cost.** In an overload a large search fails part of the way through, where it failed at its end. A lone search for 517 MB of logs took 4.2 s on a debug build, as it had on a release build before.
It still adds about twice its reply to the process, since its buffer doubles. The stated total allows for that, and fell from 27 GiB to 21. The doubling has since gone, with [unread-searches](unread-searches.md).

**Test.** `a_search_is_charged_as_its_result_grows_and_stops_where_the_room_ends`, in `devnet/ledger/tests/node/crowding.rs`, covers `eth_getLogs`. Without the fix, that search was made in full and then got status 503.
`a_slow_search_keeps_none_of_the_blocks_that_were_newest_when_it_began`, in `devnet/ledger/src/launch.rs`, fails when the new views are taken out. `a_blocks_receipts_are_charged_as_they_are_written_and_stop_where_the_room_ends` and `a_subscriber_is_charged_for_a_blocks_logs_and_is_closed_if_they_find_no_room` were added later, beside the first. Each fails when its charge is taken out.
The first case, run again once on debug builds and a busy machine, with default settings:

| Peak of the process, MiB | Before | After |
|---|---|---|
| Searches of all blocks, for 25 s | 3,852 | 1,235 |
| Then one block's logs and receipts, for 25 s | 5,153 | 3,721 |
| All nine kinds, for 90 s before and 120 s after | 14,310 | 9,090 |

The last row peaked within 30 s, and then fell. An older release build, attacked for 150 s, peaked at 14,148 MiB. After the fix the node sealed 150 blocks in 155 s, and was back at 2.1 GiB ten seconds after the attack.

**Attack.** A second independent review attacked a real node, on a debug build, and did not break the fix.

- It made 1,366 searches during 277 reorganizations of one to six blocks, of which 689 overlapped one. Each result had the logs of one fork, in order, and none was missing.
  The test of new views passed with a search that took one for every block, and so mixed two forks. `a_search_that_a_reorganization_overtakes_has_the_logs_of_one_fork`, in `devnet/ledger/src/launch.rs`, now fails with that fault.
- Twelve addresses searched at once in a room of 16 MiB. They got 139 whole results, 199 errors and 421 closed connections, and never a short list. A release build from before the fix gave 118, 146 and 125.
- On an idle node, the longest search that is answered is the same as before: about a quarter more than `--buffered-mb`. A longer one is always refused. The default leaves room for twice the longest result that was worked out for one block.

By reading, the Rust client, the SDK and the pages either report a failed search or go on to another that they do report. None takes it for "no logs" or a denial.
Both of the first tests passed 20 of 20 runs on two crowded cores, with the process stopped at random for up to 4 s.

**Commits.** 9decef2.
