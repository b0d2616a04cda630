# done-for-unpaid-withdrawal: a withdrawal that never arrived was "done, and final"

**State:** fixed

**Found by.** An independent test of the pages, in a browser.

**How it showed.** $700 and then $800 were approved and sent, and only $800 arrived.

**Cause.** The second replaced the first unseen, and the contract takes a spent step silently.

**Fix.** A withdrawal names the one that it replaces, in words that both officers see. The page says that it is not paid yet, and a spent request is refused.

**Cost.** None.

**Test.** `an approved withdrawal is not called done while it waits, and its approver can cancel it`, in `apps/web/test/money-on-its-way.test.ts`.
