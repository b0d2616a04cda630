# recovery-strands-collected-pay: A recovery on the page leaves collected pay behind

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** A worker collected $5,469.40 and then recovered. Her balance was $0.00, though the page said "The pay of 0x… is now yours".

**Cause.** The contracts left tokens with the lost key.

**Fix.** A recovery now moves them: `recovery-leaves-tokens` is the same bug in the contracts. The cards say that a spare key can take the money too. The Take over card also stays on the page, since it was removed, and its work aborted, as soon as the first transaction was final.

**Test.** `apps/web/test/where-money-goes.test.ts`.
