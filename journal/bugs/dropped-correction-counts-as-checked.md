# dropped-correction-counts-as-checked: after a reorganization, every later run paid a rejected salary as $0 and said "done"
**State:** fixed

**Found by.** An independent tester of the fix of [salary-rejected-meanwhile](salary-rejected-meanwhile.md).

**How it showed.** A worker's salary was rejected, and a run of other workers ended. The salary was set again, and the clerk paid on the page while that was not final. A reorganization dropped the correction.
That run named the salary. But from then on both clients paid $0 and reported success. That breaks Y24.

**Cause.** Later runs trust an earlier pay's check of a salary. The command line checks the final state, but the page checked the newest block.

**Fix.** The page waits until the salaries of a file's workers are final, and checks those.
Verifying every salary in every run would need no trust, and was rejected: it reads one old block for each day on which anyone was hired, and on other chains each takes hundreds of headers to find. [It is done now](dropped-abandonment-counts-as-checked.md), without those headers.

**Cost.** A pay file that is chosen just after a hire or a change of salary waits for that to be final.

**Test.** "the correction of a rejected salary counts only once it is final", in `apps/web/test/periods.test.ts`. It failed without the fix.

**Attack.** An independent tester reran the case on d4fa82f, in Chromium on three replicas. The review now outwaits the correction, so it can no longer be dropped, and the later runs paid $1,003 and $1,004.
With the correction dropped while the review waited, while the pay button waited, or under the command line, the salary was named and nothing was paid. The page shows no sign that its review is waiting.
Another way to the same $0 with a "done" worked, 2 times of 2. The page began a run on an abandonment that was not final. Before its batch, a reorganization dropped that, a rejected salary was set, and the earlier run was finished. That is `dropped-abandonment-counts-as-checked`.
The fix had also caused [large-pay-file-outlives-final-state](large-pay-file-outlives-final-state.md).

**Commits.** 2f9e7dd.
