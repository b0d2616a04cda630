# junk-checkpoints-go-first: checkpoints of best-effort work were submitted ahead of a payment's

**State:** fixed

**Found by.** An independent test of operators, by reading. It did not show on real processes with 5,994 such batches.

**How it showed.** In a test of the scheduler, a payment's checkpoint went after all 99 older ones of junk that had their quorum, against promise Q6.

**Cause.** Endorsements were gathered for covered work first, but submissions went by the block alone.

**Fix.** Covered ones go first there too.

**Cost.** None.

**Test.** `a_payments_checkpoint_is_submitted_ahead_of_any_number_of_older_ones_of_junk` failed before.
