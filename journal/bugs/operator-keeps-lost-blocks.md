# operator-keeps-lost-blocks: an operator whose checkpoints lagged did not notice that final blocks were lost

**State:** fixed

**Found by.** An independent review, by reading. It was then repeated on real processes.

**How it showed.** An operator computed a final block that had no checkpoint yet, and was stopped. The ledger went back to a copy without that block. The operator started on its old folder and became ready, with the lost block's results in its store. The manual says that it halts.

**Cause.** It held only the last block with a checkpoint against the ledger, since it resumes there.

**Fix.** It also stores the newest final block that it has taken in, and halts with the alarm at its start if the ledger has another at that height.

**Cost.** One small write for each final block. At its start, an operator waits until its endpoint has finalized that block. A store from an earlier release lacks the entry until its first final block.

**Test.** `an_operator_halts_if_final_blocks_after_its_last_checkpoint_were_lost_while_it_was_down`.
