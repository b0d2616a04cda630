# page-never-raises-its-fee: the page's job stalled once fees had risen

**State:** fixed

**Found by.** A reading of the source.

**How it showed.** Its transactions were only ever sent again as they were, and each later job queued behind them.

**Cause.** The sender kept only the signed bytes.

**Fix.** When it sends again, it offers what a new transaction would, and waits for whichever form lands. If its gas does not pay for that, it asks the wallet once for more. A tab cannot raise what an earlier tab has sent.

**Cost.** None.

**Test.** `apps/web/test/rising-fees.test.ts`.
