# rejected-before-final: the page told an employer to make up for a bonus whose batch could still be dropped

**State:** fixed

**Found by.** The author of its fix, in a search of the pages for wrong answers.

**How it showed.** A wallet spoiled a bonus. As soon as the batch was in a block, the page said "run N paid the salary alone, so add it to the next run". If a reorganization then dropped the batch, the run would pay that bonus when its file was chosen again, and an employer who followed the advice would pay it twice. The early message was run, and the reorganization was only reasoned. The command line judges only final batches.

**Cause.** The page judged a batch's first receipt, so as to stop before the next batch, and also reported from it.

**Fix.** It still stops at once, but names the rejected amounts from the final receipt. If the batch never lands again, it says that the outcome is unknown.

**Cost.** The message comes some six blocks later. A run without rejections is not affected.

**Test.** "a bonus is said to have counted as zero only once its batch is final" in `apps/web/test/periods.test.ts` is the first case, and fails without the fix.

**Attack.** An independent review found the same root in the other direction: a batch whose first receipt showed no rejection was never judged again. After a reorganization it can pay a worker whom it had first skipped, with a spoiled bonus, and the page said "final". A first receipt now stands for its batch only if its block is the final one. "a batch is judged again if its first receipt was of a block that did not last" in `apps/web/test/periods.test.ts` fails without that. It forges the first receipt, and no real reorganization was played. The repair and its test were written by the developer, from the review's description.
An independent tester then played both directions with real reorganizations, in a real browser on three replicas, once each. When a spoiled batch was dropped, the page named no bonus and said that the outcome was unknown, and the file then paid each bonus once. When a spoiled batch first skipped everybody, and paid them after a reorganization, the page named the bonus.

**Commits.** cb4e0ca.
