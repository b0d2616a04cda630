# network-contract-is-paid: a contract of the network was hired and paid

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** With `--yes`, the committees' contract or the token could be hired, and its pay could never be collected.

**Cause.** Hiring had a list of five contracts, the token one of nine, and paying none.

**Fix.** `Firm::dead_ends` is the one list: keyless addresses, the contracts that the network names, any firm or token, and the ERC-20 that the firm pays in. Hiring, recovery addresses, payees and withdrawals use it on both fronts. Paying refuses those that it can know by their address.

**Cost.** A review of new hires reads each one's code once more.

**Test.** `options_that_mean_nothing_and_addresses_without_a_key_are_refused`, in `apps/cli/tests/e2e/clerks/slips.rs`.
