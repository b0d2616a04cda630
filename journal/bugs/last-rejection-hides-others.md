# last-rejection-hides-others: a run was finished, and the page never named a bonus that had counted as zero

**State:** fixed

**Found by.** The author of its fix, in a search of the pages for wrong answers.

**How it showed.** A run's first batch held a rejected bonus, and its sender did not stay to hear of it. The run was finished on the page, with a wallet that spoiled the last batch too. The page named only the second worker. The run was then complete, so nothing led the employer back to the first. The command line names both.

**Cause.** The page looked at a run's earlier batches, and at the period's other runs, only after its last batch had passed. A rejection stopped it before that.

**Fix.** When a rejection stops it, it also names those of all the final batches that it would have checked at the end.

**Cost.** After a rejection, the earlier batches are read and verified before the message comes. Time was not measured.

**Test.** "a rejected bonus in the last batch does not hide one that nobody stayed to see" in `apps/web/test/periods.test.ts` is the first case, and fails without the fix.

**Attack.** An independent review read the fix against the command line, ran its test, and did not break it. If the earlier batches cannot be read, the page shows that error and no success, and choosing the file again gives the names.
An independent tester reran the case in a real browser on three replicas: 17 workers, a first page that was closed after its spoiled batch, and a second whose batch was spoiled too. The page named both workers, as the command line did.

**Commits.** b856528.
