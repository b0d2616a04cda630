# checkpoints-lag: in a long rush, checkpoints lag by minutes

**State:** open

**Found by.** [The project's own runs](../a-quarter-of-payday.md).

**How it showed.** Checkpoints were 350 blocks behind, and an operator that restarted then needed over a minute to read those. No answer is wrong.

**Cause.** A checkpoint needs its block's last operation, and those that nobody waits for go last. So a backlog of seconds lies thinly over minutes of blocks.

**Fix.** No order of work is one. [Two other orders](../operators-on-shared-machines.md#checkpoints-not-cured) gained a tenth or less. Letting unrequested work pass sooner was played on the test's rush of 180 blocks:

| It passes after so many blocks | Blocks that can have a checkpoint | The last payslip's further wait |
|---|---|---|
| 1,800, as today | 0 | 0 s |
| 120 | 59 | 5.3 s |
| 60 | 119 | 10.7 s |
| 30 | 149 | 13.4 s |

The slots are never idle in such a rush, so each second that goes to a checkpoint is taken from a payslip. That would break R18, and the order stays.
`Checkpoints` is a proxy now, but [a checkpoint for each table would gain little](../an-operator-on-half-a-machine.md#checkpoints-of-a-table).

**Test.** `checkpoints_keep_within_a_minute_of_a_rush_that_is_a_tenth_too_much` is expected to fail.
