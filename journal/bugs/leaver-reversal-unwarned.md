# leaver-reversal-unwarned: A leaver's payment is reversed with no warning

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** The corrected file was then refused, since the worker had been dismissed.

**Cause.** The question did not look at the staff.

**Fix.** It says that they cannot be paid again unless they are taken back.

**Test.** `apps/web/test/office-words.test.ts`.
