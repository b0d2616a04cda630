# waiting-withdrawal-blocks-payday: a withdrawal that was too large could not be taken back

**State:** fixed

**Found by.** An independent test of the pages, in a browser.

**How it showed.** Two approved requests overdrew the treasury, and nothing could call the withdrawal off or replace it.

**Cause.** Funds were checked only when it was proposed, and without the amount that it replaces.

**Fix.** They are checked again when it is sent, with that amount. The page shows a waiting withdrawal, and can call it off.

**Cost.** None.

**Test.** `a withdrawal that waits is shown, and can be replaced or called off`, in `apps/web/test/money-on-its-way.test.ts`.
