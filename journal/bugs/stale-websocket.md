# stale-websocket: a mirror that was cut off answered on WebSockets with no mark
**State:** fixed

**Found by.** An independent test of the ledger.

**How it showed.** Answers were 15 s old.

**Cause.** Sockets never asked whether the node was in touch.

**Fix.** A node that is stale takes no socket and answers calls with an error, and closes its sockets after 5 s.

**Test.** `a_mirror_that_is_cut_off_closes_its_websockets_and_takes_no_more`.
