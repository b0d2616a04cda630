# wallet-approver-fund-never-ends: a wallet approver's deposit never reached the treasury

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** Each try exited 8.

**Cause.** `takeDeposits` was sent as the signer's own key.

**Fix.** It is signed for the wallet.

**Cost.** None.

**Test.** `contract_wallets_do_all_that_officers_do_and_an_employer_can_change_its_reader`, in `apps/cli/tests/e2e/clerks/proposals.rs`.
