# frozen-leader: a leader whose file system froze never handed over
**State:** fixed

**Found by.** An independent review, which froze writes as well as syncs. Our own test of a hung disk held only syncs, and sent log lines nowhere.

**How it showed.** With its log file on the frozen disk, as `veilpay up` puts it, a busy leader stayed leader in 8 trials of 8, and no block came.

**Cause.** It logged "handing over" before it did so, and that write never returned. Every role logged like that, from whichever thread had something to say.

**Fix.** Swapping the two lines would have cured one place of hundreds. So lines now go to a queue of 4 MiB, which one thread writes out. What does not fit is dropped, and counted in a later line.
A process that ends, panics or restarts itself gives the queue one second. The thread starts with the first line, since an operator blocks its stop signals first and every thread must inherit that.

The new test then failed once more: the others went on, but the frozen replica still reported `ledger_leading 1`, since its engine was stuck saving the new vote. Its producer now stops as soon as it has heard of a later term.

**Cost.** `kill -9` can lose the last moment's lines.

**Tests.** `a_leader_whose_disk_freezes_with_its_log_lines_hands_over`, and `a_pipe_that_nobody_reads_holds_up_no_writer_and_later_gets_whole_lines_in_order`.
