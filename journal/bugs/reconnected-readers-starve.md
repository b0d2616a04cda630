# reconnected-readers-starve: readers who had lost their connections were passed by later ones until they timed out

**State:** fixed

**Found by.** An independent test of the fix of [firm-share-flood](firm-share-flood.md), which caused it.

**How it showed.** After connections were lost for 10 s in a backlog of 6 s, 34 to 83 of 200 workers timed out after a minute, while 1,300 later reads passed them.

**Cause.** A request that comes again is a replay, and all of a firm's replays counted as one reader, with a second's setback for each.

**Fix.** The setback was taken out.

**Cost.** A bad gateway's replays can again delay a firm's other reads, as in the last release. That takes a bad gateway, where this took an ordinary fault.

**Test.** `workers_who_come_back_unserved_are_not_passed_by_a_request_that_is_half_a_minute_newer`.
