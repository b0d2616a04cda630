# page-deposit-counts-twice: a deposit on the page was taken again from another officer

**State:** fixed

**Found by.** A reading of the source and the manual.

**How it showed.** The employer deposited $2,000 with a reference, and handed the firm over. The same deposit by the new key took $2,000 more.

**Cause.** The page called the token's `wrap`, which keeps references for each sender. Only the command line called `deposit`, which keeps them for the recipient.

**Fix.** `moveTokens` takes `colleagues`, and then calls `deposit`. Both fronts get those accounts from one function: all who are or were officers, whose wraps of 0.2.0 so count too.

**Cost.** The page's deposit needs the released code, as the command line's does. Another amount under a reference is refused only if one of those accounts used it. The token cannot refuse that by itself, or a stranger could block a reference with one micro-dollar.

**Test.** "a deposit on the page counts once, also for the employer's next key", in `apps/web/test/money-once.test.ts`.
