# restart-reference-counts-twice: one reference moved money twice

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** `fund --restart` with a used reference and another amount deposited again.

**Cause.** The amount was a part of the token's reference.

**Fix.** A firm with a token refuses `--restart` with exit 3, and names `fund` and `withdraw`. See [restarting-the-treasury](../restarting-the-treasury.md).

**Cost.** A script that restarts such a treasury must work out the difference itself.

**Test.** `options_that_mean_nothing_and_addresses_without_a_key_are_refused`, in `apps/cli/tests/e2e/clerks/slips.rs`.
