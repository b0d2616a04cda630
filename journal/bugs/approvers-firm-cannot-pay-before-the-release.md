# approvers-firm-cannot-pay-before-the-release: a firm with an approver could not pay during an upgrade

**State:** fixed

**Found by.** An independent test of an upgrade.

**How it showed.** On a network that still ran the code of 0.2.0, every proposal exited 4.

**Cause.** [A proposal is sealed](proposal-shows-amounts.md) under a key that only the new code can keep.

**Fix.** Until the release, a small application of its own keeps that key: `ProposalKeeper.sol`. Its address follows from the firm and its officers, and only the employer or its reader may have created it, so a changed file cannot name a stranger's key.

**Not chosen.** Encrypting to the approver's public key needs the old transaction with its consent, and fails for a wallet. A key that follows from the file can be guessed. An account cannot use the executor directly, since an input must be granted in its own transaction.

**Cost.** The first such proposal takes three transactions. The officers cannot change until the release.

**Test.** `apps/payroll-client/tests/firms/upgrading.rs`, with keys and with contract wallets.
