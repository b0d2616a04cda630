# deposit-repeat-says-nothing-added: a repeat that finished a deposit said that nothing was added

**State:** fixed

**Found by.** An independent test of the pages, in a browser.

**How it showed.** The treasury rose under a red notice.

**Cause.** The words followed from the first of its two halves.

**Fix.** They follow from both.

**Cost.** None.

**Test.** `a deposit that was interrupted is shown, and repeating it finishes it`, in `apps/web/test/money-on-its-way.test.ts`.
