# restart-misses-its-figure: the treasury was not what the command said

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** After an interrupted withdrawal, `fund 50000 --restart` left $80,000.

**Cause.** It worked out the difference from a treasury that lacked the waiting withdrawal, which its own withdrawal then gave back.

**Fix.** A firm with a token refuses `--restart` with exit 3, and names `fund` and `withdraw`. See [restarting-the-treasury](../restarting-the-treasury.md).

**Cost.** A script that restarts such a treasury must work out the difference itself.

**Test.** `options_that_mean_nothing_and_addresses_without_a_key_are_refused`, in `apps/cli/tests/e2e/clerks/slips.rs`.
