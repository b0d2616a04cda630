# dropped-abandonment-counts-as-checked: after a dropped abandonment, every later run paid a rejected salary as $0 and said "done"
**State:** fixed

**Found by.** An independent tester of the fix of [dropped-correction-counts-as-checked](dropped-correction-counts-as-checked.md).

**How it showed.** Run 1 was abandoned, and the page offered run 2 while that was not final. While the wallet's prompt was open, a reorganization dropped the abandonment, another program set a salary that is rejected, and another clerk finished run 1.
Run 2 named the salary. But from then on both clients paid $0 and reported success. That breaks Y24.

**Cause.** Both clients took a salary for checked if a run had ended between the block that set it and an earlier pay. The page took an abandonment from the newest block, so run 1's end could move to after run 2's check. A program that pays without a check broke the same inference.

**Fix.** The page reviews a file only once the abandonment of the latest run is final. And the inference is deleted: both clients verify every due worker's salary before each pay, and every salary that a run paid after it. A refusal names each run that paid the salary as zero, and not only the last.
That was once [thought too dear](dropped-correction-counts-as-checked.md), since an old block's hash takes hundreds of headers to find on other chains. But a worker's record has the salary's handle, and a handle stands for its input. So a log that is read by height, and names that handle, is right on any fork, and a miss is repeated. Only the salaries' inputs are verified, each once for a command or an open page.
A ledger that has lost an old block must not stop payday, so a salary that was paid before was passed over if the ledger could not show it. That left [salary-in-lost-history](salary-in-lost-history.md), which is fixed too.

**Cost.** A file that is chosen just after an abandonment waits for that to be final. Each pay reads the logs of every block that set one of its salaries, and their receipts. After a pay, each paid worker's record is read once more.
These are for a firm of 200, on loopback and a crowded machine, so the times are rough. The command line ran twice, or four times in the first row, and the page once.

| Salaries set | `payroll pay`, CPU before and now | The page's first review, which verifies | Its next, which need not |
|---|---|---|---|
| by one hire | 1.7 s, 1.9 s | 1.9 s, 1.8 MB | 0.2 s, 0.3 MB |
| in 200 blocks | 1.6 s, 1.9 s | 2.5 s, 2.0 MB | 0.3 s, 0.1 MB |

With 200 blocks, the command took 2.9 s where it had taken 2.0. A block that the ledger has lost is asked for several times at each check. No other chain was measured.

**Test.** In `apps/web/test/periods.test.ts`: "a file is reviewed only once the abandonment of the latest run is final" and "a rejected salary that another program has paid twice is named before the next pay". `e2e/files.rs` has the second for the command line. All three failed without the fix. `lost_history_holds_up_only_a_salary_that_was_never_paid`, and its like for the page, hold that payday goes on.
The tester's script ran again. The review waited, so the abandonment could no longer be dropped, and both clients refused run 3. With the old page it was dropped, and the new command line still refused run 3.

**Attack.** An independent tester attacked 0d7c361, on real processes and in Chromium, and found two ways past it. Both need a ledger that has lost nothing to be taken for one that has.
- **A stale backend.** A block's logs and all its receipts were repeated as one read. With 15 salaries set in one block, and a quarter of the calls at a stale anvil, the command line paid a rejected salary as $0 again and exited 0, 3 times of 3. The page's review missed it once in 3. Honest salaries that had not been paid yet stopped payday, in 4 commands of 4 and 3 reviews of 3. In 15 blocks, they did not.
- **A refused read.** HTTP 429 with a code other than -32005, a time-out with a code, or an internal error had the same effect on the command line, after two refused reads. So had the time-out on the page.

Both clients still named a rejected salary with each of three replicas paused in turn, beside 7 MiB of a stranger's logs, and when two workers had one input. The command line paid honest salaries under the first two, and the page under the second. The command line paid 500 workers, and 200 whose salaries were each set by itself.
With round trips of 150 ms and 1,600 kbit/s, the page's first review of 500 took 19 s, and 10 s before the fix. With 300 ms and 750 kbit/s it had not ended after 140 s, with the fix or without. A damaged replica was not tried.

**Commits.** 6fe7712.
