# wallet-time-counts: a reader who was slow to sign a second time was told that the read had timed out

**State:** fixed

**How it showed.** `timeoutMs` says that time in the wallet does not count. But a read that had to be signed again, with lists that it had found or with the ledger's date, threw `WaitTimeoutError` once the reader had signed late.

**Cause.** Only the first signature comes before the clock starts. The later ones were added inside the wait.

**Fix.** The clock stands still while the wallet is asked again (`Wait.forWallet`). The caller's `signal` ends that wait too.

**Cost.** None.

**Test.** "the time that a second signature takes does not count towards the time-out" is the first case. It failed without the fix, and passes with it.

**Attack.** Not yet attacked.
