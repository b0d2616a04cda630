# earlier-error-hides-rejected-bonuses: an earlier error on the pay card hid the rejected bonuses that abandoning a run names

**State:** fixed

**Found by.** An independent tester of the clients, by reading.

**How it showed.** A file's review failed, and the employer then abandoned a run that had paid a rejected bonus as zero. The card said that the run was abandoned and kept the old error. It did not name the worker.

**Cause.** The card showed only the first error of its three tasks, and abandoning came last.

**Fix.** What abandoning has to say has a place of its own.

**Cost.** None.

**Test.** In `web/test/periods.test.ts`: "an earlier error does not hide the rejected bonus that abandoning names".

**Attack.** Not yet attacked.
