# wallet-signer-change-ends-the-firm: a wallet's new signer could not run its firm

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** Every command asked for the removed signer's key.

**Cause.** `officers` kept the reader if the employer stayed, and every job first opened the firm's secret as that reader.

**Fix.** The employer's consent names the reader, also for the same employer. A change of officers needs no secret. The page offers the same to a wallet that cannot open the books.

**Cost.** None.

**Test.** `contract_wallets_do_all_that_officers_do_and_an_employer_can_change_its_reader`, in `apps/cli/tests/e2e/clerks/proposals.rs`.
