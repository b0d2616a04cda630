# shut-port: a leader that nobody could connect to stayed leader, and no transaction got in
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the bundled ledger.

**How it showed.** Calls to the leader failed while its own got out. It went on sealing empty blocks, and for 45 s neither of the others took a transaction.

**Cause.** Heartbeats go out from the leader, but transactions come in. Nothing acted when only those failed.

**Fix.** Followers call their leader five times a second. One that no replica has called for 4 s logs an error, and hands over to a follower that has its whole log.

**Cost.** None.

**Test.** `elections::a_leader_that_nobody_can_call_hands_over`. The first case, `schedules.py shut-port`, held once: a transaction was taken after 4.3 s.

**Attack.** An independent review read it for needless handovers. It found one: while a replica is down, a follower that cannot apply blocks for 4 s stops calling, and may be handed the lead until it stalls.
No block is lost by that. It was not shown by a run.
An independent tester then showed that calls can arrive and go unanswered. The fix of [`mute-leader-stays`](mute-leader-stays.md) replaces this rule, and closes both holes.

**Commits.** cd32ae8.
