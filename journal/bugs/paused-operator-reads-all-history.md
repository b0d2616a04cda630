# paused-operator-reads-all-history: a node that was paused read every missed block before it served

**State:** fixed

**Found by.** An independent test of the operators.

**How it showed.** After a pause of 7,200 blocks an operator needed 30 s to vote, where a restart took 2 s.

**Cause.** Only a start skips to the head.

**Fix.** An operator, key node or gateway starts again when it finds that over 512 blocks became final while it heard nothing of the ledger. So there is still one way to catch up.

**Cost.** One more call to the ledger every 2 s for each node.

**Test.** `nodes_that_were_paused_for_long_serve_new_work_without_reading_what_they_missed`.
