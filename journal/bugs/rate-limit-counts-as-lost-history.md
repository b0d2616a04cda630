# rate-limit-counts-as-lost-history: two refused reads let a rejected salary be paid as $0 with a "done"
**State:** fixed

**Found by.** An independent tester of the fix of [dropped-abandonment-counts-as-checked](dropped-abandonment-counts-as-checked.md), which had left this gap.

**How it showed.** A provider answered the read of a salary's receipt with a rate limit, or a time-out. The salary had been rejected, and paid before. `pay` paid $0 again and exited 0. That breaks Y24.

**Cause.** Both clients took every error but one for a sign that the ledger had [lost that history](salary-in-lost-history.md), and passed the salary over.

**Fix.** History counts as lost only if the ledger lacks it, or says that it is pruned, damaged or corrupt. Any other error stops the run.

**Cost.** On a ledger that has other words for pruned history, a pay stops until the old salaries are set again.

**Test.** `a_read_that_is_refused_for_now_is_not_taken_for_lost_history`, and its twin in `apps/web/test/periods.test.ts`. Both failed without the fix.

**Attack.** An independent tester reran the case. All five kinds of error stopped `pay` with nothing paid, and the three that were tried on the page stopped its review. Of six more kinds, three got through `pay`, which paid $0 and exited 0: HTTP 429 and HTTP 503 with a JSON body that is no JSON-RPC reply, and HTTP 503 with code -32001. That was reported as [part of salary-in-lost-history](salary-in-lost-history.md).

**Commits.** 7d13b1e.
