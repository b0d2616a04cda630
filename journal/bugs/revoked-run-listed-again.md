# revoked-run-listed-again: An auditor is offered a run that was revoked

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** After a grant of run 1, a revocation and a grant of run 2, both were listed. Opening run 1 was refused.

**Cause.** The contract keeps the block of a grant that it has revoked.

**Fix.** The list leaves out grants from before the outsider's last `AccessRevoked`. That costs a query for each of the firm's grants since the outsider's first, or since that revocation.

**Test.** `apps/web/test/office-words.test.ts`.
