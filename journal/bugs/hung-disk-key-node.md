# hung-disk-key-node: a key node whose disk hung stopped answering 43 minutes later
**State:** fixed

**Found by.** An independent review of b170554, with a library that made `fsync` hang.

**How it showed.** Payslips opened at first. Later the node stopped following the ledger, although it needs no disk to answer.

**Cause.** Every 5 s it handed the write of its finalized block to another blocking thread, without waiting for the last. The runtime has 512, and blocks are decoded on the same ones.

**Fix.** One task writes the newest block, and waits for each write. Evidence could always hold only 240 threads, since there are four exhibits for each operator and class.

**Cost.** None.

**Test.** `no_write_begins_while_one_hangs_and_the_next_has_the_newest_value`.
