# reverse-omits-reimbursement: A reversal names less than it takes back

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** The question and the result said $1,000.00, and $1,045.10 was taken back.

**Cause.** They named only the gross.

**Fix.** They add the reimbursement.

**Test.** `apps/web/test/office-words.test.ts`.
