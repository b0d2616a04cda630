# rehired-before-final: the page said "Hired" of a returning worker before that was final

**State:** fixed

**Found by.** Not recorded.

**How it showed.** A worker was dismissed, and hired again on the page before the dismissal was final. The page said "Hired 1 worker" as soon as the hire was in a block, which a reorganization could still drop. By reading, such workers after a file's first batch were never sent, and the page said that everyone in the file now worked there.

**Cause.** A row counted as done once the final block showed its worker as employed. Before the dismissal is final, that block shows the earlier hire.

**Fix.** A returning worker is done only if its salary was set after those of the dismissals that were reviewed.

**Cost.** One more call for each returning worker, each time that the page looks. Not measured.

**Test.** "a worker is not reported as hired again while the final block is from before the dismissal" in `apps/web/test/meanwhile.test.ts` is the first case. It failed before the fix.

**Attack.** An independent review only read it: against several returning workers, a change of salary just before the dismissal, a reorganization that drops the dismissal, and a hire from another file. It held. The page then waits, or gives the contract's refusal, or names the other terms.

**Commits.** a6a37c1.
