# salary-check-repeats-whole-block: one stale backend stopped payday, or let a rejected salary through
**State:** fixed

**Found by.** An independent tester of the fix of [dropped-abandonment-counts-as-checked](dropped-abandonment-counts-as-checked.md), which caused it.

**How it showed.** Fifteen transactions in one block had set salaries, and a quarter of calls reached a stale backend. Both clients refused every pay of honest new salaries.
With one that was rejected and paid before, they paid $0 and said "done". That breaks Y24.

**Cause.** They repeated all of a block's reads together, so all 16 had to reach a fresh backend in one try. The failure was then taken for lost history.

**Fix.** Each read is repeated by itself, and one that is lost takes no other salary's verdict with it.

**Cost.** None.

**Test.** `salaries_are_verified_although_a_blocks_reads_never_all_reach_a_fresh_backend`, and its twin in `apps/web/test/periods.test.ts`. Both failed without the fix.

**Attack.** An independent tester reran both cases, with a quarter of calls going to a stale backend. Each client named the rejected salary in 3 of 3 tries. Honest salaries, in one block and in 15, passed 6 of 6 reviews and 2 of 2 pays. Nothing new was found. A balancer that keeps a connection at one stale backend was not tried: see [salary-in-lost-history](salary-in-lost-history.md).

**Commits.** 5a3201a.
