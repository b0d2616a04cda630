# hung-disk-stops-a-key-node: a key node whose backup disk hung answered nothing
**State:** fixed

**Found by.** An independent test with faulty disks.

**How it showed.** Not even `/readyz` was answered after a refresh.

**Cause.** The files were read on the task that also served.

**Fix.** They are read on a thread, by a loop for which nothing else waits.

**Test.** `key_nodes_whose_backups_fail_go_on_answering_and_get_no_share_for_a_spent_key`.
