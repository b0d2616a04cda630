# wallet-employer-is-refused: a contract wallet could not withdraw

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** `withdraw` and `use-token` chose the wallet as recipient, which cannot spend tokens.

**Cause.** They defaulted to the employer's address.

**Fix.** They default to its reader, as the contract does, on both fronts.

**Cost.** None.

**Test.** `contract_wallets_do_all_that_officers_do_and_an_employer_can_change_its_reader`, in `apps/cli/tests/e2e/clerks/proposals.rs`.
