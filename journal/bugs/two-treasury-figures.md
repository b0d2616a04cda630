# two-treasury-figures: the review and the card gave two sums as the treasury

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** With a credit limit of $1,000, "Treasury now $99,000" stood beside a card with $100,000.

**Cause.** The review shows what is free, under the same word.

**Fix.** Both fronts' reviews call it free.

**Cost.** None.

**Test.** "a review calls what is not set aside free", in `apps/web/test/money-once.test.ts`.
