# recovery-address-without-a-key: a spare that could never act was taken

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** `recovery set` took the token's address, or the worker's own.

**Cause.** Only the form of the address was checked.

**Fix.** `Firm::dead_ends` is the one list: keyless addresses, the contracts that the network names, any firm or token, and the ERC-20 that the firm pays in. Hiring, recovery addresses, payees and withdrawals use it on both fronts. Paying refuses those that it can know by their address. The worker's own address is refused too.

**Cost.** None.

**Test.** `options_that_mean_nothing_and_addresses_without_a_key_are_refused`, in `apps/cli/tests/e2e/clerks/slips.rs`.
