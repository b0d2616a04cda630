# unpaid-warning-vanishes: The warning of an interrupted run goes once another run exists

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** A run stopped at 32 of 40. After a $20 expense, Totals no longer said that 8 workers lacked pay. An interrupted off-cycle run never said so.

**Cause.** Only the newest run was looked at, and off-cycle pay listed nobody.

**Fix.** Every run lists them. The ledger does not know whom an off-cycle file named, so that list is a remark and no warning.

**Test.** `apps/web/test/office-words.test.ts`.
