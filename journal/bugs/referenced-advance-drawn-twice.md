# referenced-advance-drawn-twice: the page drew again, unasked, an amount that was drawn with `--reference`

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the pages and the local network.

**How it showed.** After `veilpay advance 100 --reference february`, the page drew $100 without a question, and the worker owed $200.

**Cause.** The page looked only for the idempotency keys that it would use itself. It cannot guess a reference.

**Fix.** An unused key now proves nothing. The page also asks whenever the advances since the last pay could include this amount: there was one and it is equal, or there were several and their sum is not less. That replaces the test for wallets that sign at random.
"Take another" holds only for the version of the credit at which the question was asked.
It also asks if a pay may have repaid an advance, since the ledger's state no longer shows that amount.

**Cost.** The page may ask about an amount that is new: from the third advance between two pays, and always once a worker has repaid one. That is one more press and one more signature. To ask less, the contract would have to link each advance to the one before.

**Test.** `apps/web/test/referenced-advance.test.ts`, which is the first case, and passes.

**Attack.** An independent review broke it on a real network: after `veilpay advance 100 --reference repaid` and a pay, the page drew $100 without a question. The first fix had allowed that, but the promise is for any amount that "was drawn before", and a page that is left open over a payday must be as safe to press again as any other.
The page now also asks whenever a pay may have repaid an advance. The third case of `apps/web/test/referenced-advance.test.ts` fails without that.
Replaced test: in "a wallet whose signatures are random draws an equal advance again only on purpose", the worker has repaid an advance, so the page now asks before the first draw too. The test tells the two questions apart by their words.
A second independent review read every place where the contract raises the version. A repaid advance always leaves it at least three above the count, through instalments, a closed debt and a rehire too, and a page with an old version draws nothing.
It ran every test of the pages that takes an advance, and the new question breaks none. It finds both changed tests stricter than before, and sees no race in them.

**Commits.** 9dc816d, 7d34ee6.
