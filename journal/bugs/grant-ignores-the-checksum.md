# grant-ignores-the-checksum: a grant went to a mistyped address

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** `grant-auditor`, `grant-tax` and `sponsor` took an address that fails its checksum.

**Cause.** Only recipients of money were checked.

**Fix.** These, and `revoke`, use the same check.

**Cost.** None.

**Test.** `options_that_mean_nothing_and_addresses_without_a_key_are_refused`, in `apps/cli/tests/e2e/clerks/slips.rs`.
