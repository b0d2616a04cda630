# page-reads-not-repeated: a stale backend failed the review of a pay file, or hid a rejected amount

**State:** fixed

**Found by.** An independent tester of the fixes to payroll.

**How it showed.** On anvil, with a quarter of the calls going to a backend that had stopped, 4 of 16 reviews of a pay file failed with a block or a receipt that "could not be found". The tester also read that a receipt of an abandoned fork would be believed. It was: in a test, the page called a run final and named neither its rejected bonus nor its rejected salary.

**Cause.** Three reads were made once, of whichever backend answered: the block that dates a run, and the receipts of a salary and of a batch. The receipts were not held against the block of the log that led to them.

**Fix.** All three are repeated while the backend lacks the block. `receiptOf` takes only the receipt of the log's own block, as the command line does.

**Cost.** None while every backend is current.

**Test.** Both cases of "a read is repeated if its backend is …" in `apps/web/test/periods.test.ts` failed before the fix. In the tester's case all 16 reviews now succeed.

**Attack.** An independent tester reran the case on anvil, with the pages of e87a556 and a quarter of the calls stale. All 16 reviews succeeded. It read `receiptOf` and found no fault, but did not try a backend on an abandoned fork.

**Commits.** daba3e6.
