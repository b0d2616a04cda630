# restart-publishes-the-treasury: anyone could work out the treasury from the ledger

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** After `fund 120000 --restart`, 1,200 guesses gave the figure, and with the public deposits a month's gross pay.

**Cause.** The token's reference held the figure, and its hash has no key. A firm that only keeps books keys that hash with its secret, and never had this leak.

**Fix.** A firm with a token refuses `--restart` with exit 3, and names `fund` and `withdraw`. See [restarting-the-treasury](../restarting-the-treasury.md).

**Cost.** A script that restarts such a treasury must work out the difference itself.

**Test.** `options_that_mean_nothing_and_addresses_without_a_key_are_refused`, in `apps/cli/tests/e2e/clerks/slips.rs`. `a_key_allows_no_guess_without_the_secret`, in `apps/payroll-client/src/secret.rs`, holds the other kind of firm.
