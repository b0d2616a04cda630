# referenced-advance-drawn-twice: the page drew again, unasked, an amount that was drawn with `--reference`

**State:** fixed

**How it showed.** After `veilpay advance 100 --reference february`, the page drew $100 without a question, and the worker owed $200.

**Cause.** The page looked only for the idempotency keys that it would use itself. It cannot guess a reference.

**Fix.** An unused key now proves nothing. The page also asks whenever the advances since the last pay could include this amount: there was one and it is equal, or there were several and their sum is not less. That replaces the test for wallets that sign at random.
"Take another" holds only for the version of the credit at which the question was asked.
An advance with a reference that a pay has since repaid does not cause a question. The ledger's state no longer shows its amount, and the worker does not owe it.

**Cost.** From the third advance between two pays, the page may ask about an amount that is new. It signs one message less.

**Test.** `web/test/referenced-advance.test.ts`, which is the first case, and passes.

**Attack.** Not yet attacked.
