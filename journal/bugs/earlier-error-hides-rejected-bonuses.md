# earlier-error-hides-rejected-bonuses: an earlier error on the pay card hid the rejected bonuses that abandoning a run names

**State:** fixed

**Found by.** An independent tester of the clients, by reading.

**How it showed.** A file's review failed, and the employer then abandoned a run that had paid a rejected bonus as zero. The card said that the run was abandoned and kept the old error. It did not name the worker.

**Cause.** The card showed only the first error of its three tasks, and abandoning came last.

**Fix.** What abandoning has to say has a place of its own.

**Cost.** None.

**Test.** In `apps/web/test/periods.test.ts`: "an earlier error does not hide the rejected bonus that abandoning names".

**Attack.** An independent tester could not break the fix, in Chromium on a real network. The worker was named after a review that failed, after a wallet refused a payment and then an abandonment, when a bad file or the next period's was chosen during the wait, and after the page lost the ledger for 15 seconds. A run with no rejected bonus named nobody.
The notice is not cleared by later runs. It still says "add it to the next run" once that run is paid, and a rest shows the same bonus a second time.
The tester also showed an older gap, in two tries of two. If the page is reloaded while the abandonment becomes final, and the next run is for another period, the page never names the bonus. The run's rest and `veilpay payroll abandon` do. See the end of [left-out-bonus-unchecked](left-out-bonus-unchecked.md).

**Commits.** 328b228.
