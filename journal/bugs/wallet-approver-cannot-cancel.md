# wallet-approver-cannot-cancel: a contract wallet could approve, but not cancel

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** `cancel` and `revoke` exited 4.

**Cause.** They were sent as the signer's own key.

**Fix.** They are signed for the wallet, and relayed by that key.

**Cost.** None.

**Test.** `contract_wallets_do_all_that_officers_do_and_an_employer_can_change_its_reader`, in `apps/cli/tests/e2e/clerks/proposals.rs`.
