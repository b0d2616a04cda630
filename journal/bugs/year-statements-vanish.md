# year-statements-vanish: Open year-end statements disappear without a word

**State:** fixed

**Found by.** An independent test of the pages, and a run of `make test` on a busy machine, in which one test of `new-firm-keys.test.ts` failed.

**How it showed.** "2 workers had pay in 2027." stood above no rows, if the statements were opened just after a pay or a release.

**Cause.** The card hid the statements once the treasury's handle differed from the one that the page had last polled when they were opened. That poll can be a second old, so they were hidden for a change that they already included.

**Fix.** Opening reads the firm anew, and what is open stays. After a later change the card, a printed statement and the export say that they may be out of date, and a button opens them again. It costs one more call to the ledger.

**Test.** `apps/web/test/year-statements.test.ts`.
