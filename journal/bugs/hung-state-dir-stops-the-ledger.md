# hung-state-dir-stops-the-ledger: a lone ledger neither stopped nor started while its `--state-dir` hung
**State:** fixed

**Found by.** An independent test of the operators' tools.

**How it showed.** SIGTERM did nothing, and the next start waited without a word. The fix of [old-folder-starts-silently](old-folder-starts-silently.md) had caused that.

**Cause.** The note was read with no time-out, and written on a thread for which a stopping node waits.

**Fix.** Both have a thread of their own. A start warns after 10 s, and goes on.

**Test.** `a_note_that_hangs_keeps_a_lone_node_neither_from_starting_nor_from_stopping`.
