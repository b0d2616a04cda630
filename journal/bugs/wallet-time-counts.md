# wallet-time-counts: a reader who was slow to sign a second time was told that the read had timed out

**State:** fixed

**Found by.** Not recorded.

**How it showed.** `timeoutMs` says that time in the wallet does not count. But a read that had to be signed again, with lists that it had found or with the ledger's date, threw `WaitTimeoutError` once the reader had signed late.

**Cause.** Only the first signature comes before the clock starts. The later ones were added inside the wait.

**Fix.** The clock stands still while the wallet is asked again (`Wait.forWallet`). The caller's `signal` ends that wait too.

**Cost.** None.

**Test.** "the time that a second signature takes does not count towards the time-out" is the first case. It failed without the fix, and passes with it.

**Attack.** An independent review read it, and it held: two prompts at once stop the clock once, time that was spent before a prompt stays spent, and no timer starts after the wait has ended. While one request of a read is being signed, the clock stands for the others too.
Since [checks-outlive-timeout](checks-outlive-timeout.md), the first signature stops the clock in the same way.

**Commits.** 0164371.
