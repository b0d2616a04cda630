# reversal-hides-an-auditor: A reversal hides an auditor's read from the worker

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** An auditor read a bonus run of one worker. After a payment of an earlier held run was reversed, her page said "No request is on record".

**Cause.** The search went back through her postings until it met a run before the first audited one. Held runs take postings in any order.

**Fix.** It reads all her postings. That costs a query for each payslip before the first audited run, once for each change of the grants. If the ledger has dropped those events, the card says so.

**Test.** `apps/web/test/office-words.test.ts`.
