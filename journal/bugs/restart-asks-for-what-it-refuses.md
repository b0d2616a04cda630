# restart-asks-for-what-it-refuses: a restart could not be approved

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** With a second approver, a lowering restart demanded `--proposal`, and then refused it.

**Cause.** It was a deposit, which takes no approval, and a withdrawal, which does.

**Fix.** A firm with a token refuses `--restart` with exit 3, and names `fund` and `withdraw`. See [restarting-the-treasury](../restarting-the-treasury.md).

**Cost.** A script that restarts such a treasury must work out the difference itself.

**Test.** `options_that_mean_nothing_and_addresses_without_a_key_are_refused`, in `apps/cli/tests/e2e/clerks/slips.rs`.
