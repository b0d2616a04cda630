# review-lists-pay-that-is-skipped: the page's review listed a worker who would get nothing

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** Her reference had paid her before, and her line looked like the others.

**Cause.** The list was that of the file.

**Fix.** It leaves out those who have had this pay, and a warning counts them.

**Cost.** One more read of the file's workers.

**Test.** "a run takes one approval, is not paid twice, and can be corrected until it is released", in `apps/web/test/new-firm.test.ts`.
