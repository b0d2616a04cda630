# no-cancel-on-the-pages: an approver could not take its signature back

**State:** fixed

**Found by.** An independent test of the pages, in a browser.

**How it showed.** Cancel only cleared the form.

**Cause.** The pages had no such request.

**Fix.** **Cancel this request** cancels it on the ledger, for either officer. A cancelled one can be neither signed nor sent.

**Cost.** None.

**Test.** `an approved withdrawal is not called done while it waits, and its approver can cancel it`, in `apps/web/test/money-on-its-way.test.ts`.
