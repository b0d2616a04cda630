# restore-makes-a-dropped-fork-final: a restore made blocks final that a reorganization had dropped
**State:** fixed

**Found by.** An independent test of the ledger.

**How it showed.** A payment that was only ever on an abandoned fork took effect.

**Cause.** A restore built on the copy's head.

**Fix.** It cuts the copy after its last final block. A node may call one more block final than its log shows, so a backup notes in `blocks.final` what its source said. From any other copy that one block is kept, since losing a final block is the worse mistake.

**Test.** `a_restore_does_not_make_a_block_final_that_may_have_been_replaced`.
