# ragged-register: A register's figures do not line up on a phone

**State:** fixed

**Found by.** An independent test of the pages.

**How it showed.** Gross, net and Reverse were in different places in each row, and a long name wrapped centred.

**Cause.** Each row wrapped by its own contents.

**Fix.** On a phone the figures have a line of their own, in fixed columns.

**Test.** `apps/web/test/office-words.test.ts`.
