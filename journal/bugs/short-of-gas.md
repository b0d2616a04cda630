# short-of-gas: an operator that could afford some checkpoints recorded none
**State:** fixed

**Found by.** An independent review of b897c52, which looked at remote workers, checkpoints and lying peers, suspected it from the code.

**How it showed.** A real operator returned to 16 unrecorded blocks with the gas for a few checkpoints, and recorded none in over two minutes. Operators submit in turn, so they run low together. After an outage all can then be stuck with gas in hand, against O8.

**Cause.** It offered the fee for up to 32 checkpoints at once. Those that it could not afford came due again together, and failed together.

**Fix.** When funds are short it tries the older half, down to a single checkpoint.

**Cost.** Up to five more readings of its balance for each such submission. An operator with no gas at all still records nothing, and logs that.

**Test.** `an_operator_that_cannot_afford_a_whole_backlog_of_checkpoints_records_what_it_can` is the first case. It failed before the fix and passes with it.

**Attack.** An independent review read the fix, and found no fault. A submission that is short of funds never leaves the process, so halving can send nothing twice, and the checkpoints that are left out come due again after 12 blocks. The oldest go first, whatever their tier.

**Commits.** 6278282.
