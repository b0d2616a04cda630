# short-stall-says-down: a stall of a few seconds was called an outage

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** A link that stalled for over eight blocks, as a command connected or `token balance` read, gave exit 6.

**Cause.** Both kept asking for one final block, whose state the ledger had dropped.

**Fix.** They begin again with a newer block, up to three times. A movement of tokens does so until its time is up. The check of an upgraded network still reads one block.

**Cost.** An endpoint that really lacks the state is given up on later.

**Test.** `a_read_outlasts_a_stall_in_which_its_block_is_dropped`, in `apps/cli/tests/e2e/clerks/figures.rs`.
