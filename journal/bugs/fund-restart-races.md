# fund-restart-races: two restarts added up

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** Clerks set the treasury to $50,000 and $60,000 at once, and it held $100,000.

**Cause.** Nothing tied the deposited difference to the treasury that it was worked out from.

**Fix.** A firm with a token refuses `--restart` with exit 3, and names `fund` and `withdraw`. See [restarting-the-treasury](../restarting-the-treasury.md).

**Cost.** A script that restarts such a treasury must work out the difference itself.

**Test.** `options_that_mean_nothing_and_addresses_without_a_key_are_refused`, in `apps/cli/tests/e2e/clerks/slips.rs`.
