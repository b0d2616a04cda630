# page-firm-loses-its-sponsor: A reorganization leaves a firm that was created on the page without its sponsor

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** The sponsorship's block was replaced while the wallet asked about the creation. The office opened, but the firm had no quota, and the relayer refused its workers.

**Cause.** The page waited only until the sponsorship was in a block.

**Fix.** After the creation it waits until the final state has the sponsorship, and asks the wallet again if the ledger has lost it. That covers a move too. The test ends the sponsorship by a transaction at that moment, which leaves the same state.

**Test.** `apps/web/test/office-words.test.ts`.
