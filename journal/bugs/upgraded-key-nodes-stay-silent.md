# upgraded-key-nodes-stay-silent: key nodes that were upgraded before the ledger told it nothing for ten minutes
**State:** fixed

**Found by.** An independent test of the fix of [ledger-clock-jump](ledger-clock-jump.md).

**How it showed.** The ledger restarted with a fast clock in that time, and its final blocks were a day ahead.

**Cause.** A key node paused for 600 s after "unknown method". The exchange of certificates backed off to the same.

**Fix.** Neither pauses any more.

**Cost.** Another kind of ledger refuses one call a second of each node, and two of a key node.

**Test.** `nodes_keep_calling_a_ledger_that_has_yet_to_be_upgraded`.
