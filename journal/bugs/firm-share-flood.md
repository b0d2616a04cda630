# firm-share-flood: one worker, or a gateway that replayed, delayed its firm's statements and old values

**State:** fixed

**Found by.** The project's own documents admitted it. Tests of the gateway's pool then repeated it.

**How it showed.** A colleague's request stood behind all 2,000 of one worker's, or was refused if they filled the gateway. Replays did the same once they had waited 10 s.

**Cause.** A firm's flow was served in the order of arrival. A reader's allowance of 1,000 handles a second is more than a firm's turns are worth in a rush.

**Fix.** Every second turn of a flow goes to the reader with the fewest requests waiting, and the others to the oldest request. A full gateway refuses a reader that has over a sixteenth of its flow first. Requests that have had a turn as replays count as one reader's.
A setback for each open request had been tried, and caused [busy-readers-collapse-again](busy-readers-collapse-again.md) and [reconnected-readers-starve](reconnected-readers-starve.md). Equal turns by reader were dropped on paper: an employer with hundreds of statements would get one for each pass through the backlog.

These are single runs on real processes, with three gateways and four small key nodes that serve about 35 reads a second.

| Load | Result |
|---|---|
| Eight readers at 2.5 times that, for 15 s | A colleague waited up to 1.8 s. Before the fix it was up to 18.9 s. |
| The same for 25 s, and they ask again after 10 s | 28 a second were served in the first 5 s, and then 36 to 44 until none was left. |
| 200 readers in a backlog of 7 s lose their connections for 10 s | All were served within 32 s of the loss, and none timed out. |

**Cost.** In its own firm's backlog, a reader with more open requests than its colleagues waits up to twice as many turns. In the third run one such read took 19 s. Payslips keep their order.
A bad gateway can still bring each request that it has seen to each other gateway twice in its reader's name. What it replays at the key nodes themselves is bounded by its credit there.

**Test.** `a_worker_who_floods_its_firms_turns_neither_stands_ahead_of_a_colleague_nor_keeps_it_out` and `nor_do_replays_of_all_that_the_firms_workers_have_read` lost their marks, and are otherwise unchanged.
