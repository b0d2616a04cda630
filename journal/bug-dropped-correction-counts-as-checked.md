# dropped-correction-counts-as-checked: after a reorganization, every later run paid a rejected salary as $0 and said "done"
**State:** fixed

**Found by.** An independent tester of the fix of [salary-rejected-meanwhile](bug-salary-rejected-meanwhile.md).

**How it showed.** A worker's salary was rejected, and a run of other workers ended. The salary was set again, and the clerk paid on the page while that was not final. A reorganization dropped the correction.
That run named the salary. But from then on both clients paid $0 and reported success. That breaks Y24.

**Cause.** Later runs trust an earlier pay's check of a salary. The command line checks the final state, but the page checked the newest block.

**Fix.** The page waits until the salaries of a file's workers are final, and checks those.
Verifying every salary in every run would need no trust, and was rejected: it reads one old block for each day on which anyone was hired, and on other chains each takes hundreds of headers to find.

**Cost.** A pay file that is chosen just after a hire or a change of salary waits for that to be final.

**Test.** "the correction of a rejected salary counts only once it is final", in `web/test/periods.test.ts`. It failed without the fix.

**Attack.** Not yet attacked.
