# resumed-hire-forgets-its-first-batch: a resumed hire ended well although its first batch was dropped

**State:** fixed

**Found by.** An independent tester of the clients.

**How it showed.** A hire of 17 was stopped after its first batch of 15, and the file was chosen again. A reorganization then dropped both batches. The page sent its own 2 again, and said "Hired 2 workers. The terms of the other 15 did not change." Only 2 were employed.

**Cause.** The review sorted the file at the newest block, and left out whoever was employed there. Nothing looked at those rows again.

**Fix.** The review waits until all of the file who work here do so in a final block, and says that it waits. So does the check when the button is pressed. A first version read each worker's record at the final block, whose state is kept too briefly for a large file.

The pages' other actions were read for the same mistake, and two had it. "Run 3 was abandoned" appeared, and a closed debt's card went away, with the block that did it. Both now say that they wait, until that block is final. "Compare with their present terms" was suspected, but its test passed without a fix, since a new salary opens only once it is final.

**Cost.** A review waits for the finality of a recent hire or change of salary in its file. It takes one more call, and another for every 500 who work here.

**Test.** Both tests of `apps/web/test/not-final.test.ts`, and one more assertion in "the employer reads a dismissed worker's debt, and closes it" in `apps/web/test/story/workers.ts`. All three failed before the fix. The tester's case now ends with 17 employed, also when the first batch is dropped while the review waits.

**Attack.** An independent tester reran the case in Chromium on three replicas: the first batch was final before the review ended, and 17 were employed.
It also dropped another tab's hire while the review waited, and while the button waited. Each time the page hired those workers itself, and its count was right. A rehire whose dismissal was dropped ended in an error, and not in "Hired".
A dropped abandonment was never announced: the page waited, and then said that the outcome was unknown. But a pay's review does not wait for it: see [dropped-correction-counts-as-checked](dropped-correction-counts-as-checked.md). Closing a debt was not attacked.
The tester read the change to `apps/web/test/story/workers.ts`. It adds one assertion, and alters no other, nor any limit or timing.

**Commits.** 2aa23ab.
