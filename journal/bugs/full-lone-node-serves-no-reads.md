# full-lone-node-serves-no-reads: a lone node that restarted on a full disk answered nobody
**State:** fixed

**Found by.** An independent test of the ledger.

**How it showed.** Even an old receipt got 503, and so would a backup.

**Cause.** It must write one block before it answers, and wrote none below `--min-free-mb`.

**Fix.** That one empty block may use the reserve.

**Test.** `a_lone_node_that_starts_on_a_full_disk_gives_a_backup_all_that_it_calls_final`.
