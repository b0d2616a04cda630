# firm-share-flood: one worker, or a gateway that replayed, delayed its firm's statements and old values

**State:** open

**Found by.** The project's own documents admitted it. Tests of the gateway's pool then repeated it.

**How it showed.** A colleague's request stood behind all 2,000 of one worker's, or was refused if they filled the gateway. Replays did the same once they had waited 10 s.

**Cause.** A firm's flow was served in the order of arrival. A reader's allowance of 1,000 handles a second is more than a firm's turns are worth in a rush.

**Fix.** None stands. This one was undone, since it caused [busy-readers-collapse-again](busy-readers-collapse-again.md) and another bug, and their repairs (4fb10909, a48c7eea) were not both shown on real processes.
A request stands a second later for each that its reader has open in that flow, beyond 16. A reader's replays count apart from its new requests. A full gateway refuses the last in that order. The colleague now waits for under 50.

A fair queue by reader inside each flow would have done the same, but every queue of the gateway and the key node would have needed a second level.

**Cost.** While its own firm's flow is backed up, a reader with hundreds of open requests gets one a second, and all spare turns.

**What is open.** Replays of many workers' requests stand only 10 s back, as before. Counting all replays as one reader cured that, but [starved honest readers who had reconnected](reconnected-readers-starve.md), and was undone. Left to try: count as one reader only the replays of requests that this gateway has already answered.
A bad gateway that replays at the key nodes themselves is bounded only by its credit there, as before.

**Test.** `a_worker_who_floods_its_firms_turns_neither_stands_ahead_of_a_colleague_nor_keeps_it_out`. `nor_do_replays_of_all_that_the_firms_workers_have_read` too. Both are expected to fail.
