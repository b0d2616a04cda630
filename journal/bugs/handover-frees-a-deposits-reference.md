# handover-frees-a-deposits-reference: a former officer's reference took another amount

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** After a handover, `fund 50000.50 --reference january` deposited beside the $50,000 of the former key.

**Cause.** Only the sender's own record in the token shows another amount, and clients asked only about the sitting officers.

**Fix.** The firm lists every officer who has left, and both fronts ask about all of them.

**Cost.** One more read for each.

**Test.** "a deposit on the page counts once, also for the employer's next key", in `apps/web/test/money-once.test.ts`.
