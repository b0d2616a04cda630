# contract-words-for-workers: A worker is shown the contract's refusal

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** Show headroom said "The contract refused: the last pay of 0x4008… must be released first".

**Cause.** Those words are for the employer.

**Fix.** The worker is told that it can draw again once the employer has released its last pay.

**Test.** `apps/web/test/office-words.test.ts`.
