# signature-ends-in-0-or-1: some hardware wallets could not spend through a relayer

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** A wallet whose signatures end in 0 or 1 was told that its transaction had reverted.

**Cause.** `signCall` passed the signature on as it was.

**Fix.** It writes it in the form that contracts expect, as requests do.

**Test.** `sdk/test/token-guards.test.ts`.
