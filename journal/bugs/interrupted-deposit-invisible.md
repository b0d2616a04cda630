# interrupted-deposit-invisible: a deposit was in neither the wallet nor the treasury

**State:** fixed

**Found by.** An independent test of the pages, in a browser.

**How it showed.** The tab closed between the deposit and taking it in, and the clerk deposited again.

**Cause.** The page never looked for what waits at the token.

**Fix.** **Treasury** shows it, with a button that adds it.

**Cost.** One more call of the ledger each time that the page looks.

**Test.** `a deposit that was interrupted is shown, and repeating it finishes it`, in `apps/web/test/money-on-its-way.test.ts`.
