# restore-replays-approvals: after a restore of the ledger, anyone could send a lost approval again

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** A stranger brought back an auditor's grant without its revocation.

**Cause.** A restore voided transactions, and not what was signed inside them.

**Fix.** The version that approvals and consents name, and the nonce of relayed calls, both include `Restores.mark()`. So do the keys under which open fundings and advances are stored. No client changed.

**Cost.** 2,600 gas for each such transaction.

**Test.** `Restores.t.sol` in `contracts/test/payroll`.
