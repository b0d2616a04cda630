# restore-replays-a-relayed-spend: after a restore, a recipient could send a lost payment again

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** A shop sent a worker's lost $700 again, without its own lost refund.

**Cause.** The token's nonces and open spends went back with the ledger.

**Fix.** Both include `Restores.mark()`, as in [a firm](restore-replays-approvals.md).

**Test.** `test_aRestoreOfTheLedger…` in `Token.t.sol`.
