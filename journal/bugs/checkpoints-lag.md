# checkpoints-lag: in a long rush, checkpoints lag by minutes

**State:** open

**Found by.** [The project's own runs](../a-quarter-of-payday.md).

**How it showed.** Checkpoints were 350 blocks behind, and an operator that restarted then needed over a minute to read those. No answer is wrong.

**Cause.** A checkpoint needs its block's last operation, and those that nobody waits for go last. So a backlog of seconds lies thinly over minutes of blocks.

**Fix.** None. [Two other orders](../operators-on-shared-machines.md#checkpoints-not-cured) gained a tenth or less.
On paper: letting unrequested work pass after a minute, and not after 1,800 blocks, bounds the lag. But payslips then wait for all of a rush's excess, which is what the priorities are there to prevent. A checkpoint for part of a block needs another `Checkpoints` contract, which the executor names for good.

**Test.** `checkpoints_keep_within_a_minute_of_a_rush_that_is_a_tenth_too_much` is expected to fail.
