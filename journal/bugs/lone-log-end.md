# lone-log-end: a lone ledger whose log had lost its end started without a word, and replaced final blocks
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the faults that the documents admitted.

**How it showed.** A transaction became final. The node stopped, and its log was zeroed from that record on, or cut there. The node started, and gave that height another hash.

**Cause.** Any such end was taken for one torn record, and cut off. Nothing else recorded how long the log had been.

**Fix.** `blocks.end` holds the log's salt and its synced length, and is synced before a block counts as written. A lone node refuses to start if the log is shorter, is damaged
within that length where it must replay, or is another log. It also refuses if `blocks.end` is missing or damaged. It changes neither file, and says what to do: deleting
`blocks.end` and `index/` accepts the loss, now [with `blocks.lost`](restore-replays-checkpoints.md). A replica needs no such file (see [running-copy](running-copy.md)).

A backup that is older as a whole still starts. No disk can tell that about itself.

**Cost.** A second sync for each block of a lone node. It is off the tick, and was not measured. A lone node's folder from before this change has no `blocks.end`, so it is refused until `index/` is deleted.

**Test.** `durability::zeros_at_the_end_of_the_log_get_no_final_block_replaced` and `a_log_that_has_lost_its_end_gets_no_final_block_replaced`, which are the first case and now pass.
`damage::a_lone_node_that_may_have_lost_a_block_refuses_to_start_until_the_loss_is_accepted` tries seven more kinds of loss. See also [the campaign](../damaging-the-ledgers-files.md).

**Attack.** An independent review read the order of writes and syncs at a first start, a rebuild, a failed write and an accepted loss, and found no moment at which a cut loses a final block or stops a healthy node.
It ran 80 more rounds of the campaign on a lone node, with a stricter judge, and they held. The two given tests lost only their marks.

**Commits.** cd32ae8.
