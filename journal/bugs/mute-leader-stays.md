# mute-leader-stays: a leader whose replies were lost or late stayed leader, and both healthy replicas were stale
**State:** fixed

**Found by.** An independent tester of the core, at 6c8b07e.

**How it showed.** The leader's proxy passed calls in, and lost the replies or delayed them by 1.6 s or more. Blocks went on, but both followers marked every reply `ledger-stale`, and `veilpay deploy` exited with 6. Nothing was logged.

**Cause.** The rule of [`shut-port`](shut-port.md) counted calls that arrived. Only the caller knows whether it got an answer, and the leader never asked.

**Fix.** That rule is gone. About once a second the leader has each follower ping it, and say whether the answer came in time. If a majority of the replicas say no three times running, it logs an error and hands over.
- Fewer than a majority may be at fault themselves, and could not elect a successor without calling the leader. The old rule did hand over to a lone follower that could not call.
- A ping waits for no disk and no block, so a follower that is behind does not blame the leader. That is why followers do not simply report that they are stale.
- "In time" is within 0.5 s, or four times the leader's own ping to that follower if that is longer. So links that are slow all round cause no handover.

**Cost.** Two new calls between replicas, `Ping` and `PingBack`, and three small calls a second for each follower. A follower of an older build refuses them, so it never counts against the leader.

**Test.** `elections::a_leader_whose_replies_are_lost_hands_over`, `a_leader_whose_replies_are_late_hands_over` and `a_leader_does_not_hand_over_because_one_follower_cannot_call_it`. All three fail without the fix.
The tester's script passes with replies lost, with replies late by 0.7, 1.6 and 4 s, and with calls lost.
The term did not change in 30 s with one follower's replies lost, with 300 callers and all three replicas on one core, or with every link slowed by 0.35 or 0.6 s.
On those slow links followers were stale at times (0.35 s) or at both looks (0.6 s, as without the fix). No choice of leader helps there.

**Attack.** An independent tester reran the script at df7f49e, and it passed with replies lost, replies late and calls lost. Further runs had transfers under way, and compared every replica's blocks afterwards.
- The leader handed over once, in 4 to 6.2 s, with TLS, with five replicas, and with one of the five dead or unable to call out. A fault that followed each new leader caused 15 handovers, with at most 0.12 s between blocks.
- No block was lost or replaced, and no leader handed over without a fault. A minute of kills, cuts, lost disks and reorganizations passed too.
- A handover can take far longer than 5 s when a round trip outlasts the block interval: 8 to 22 s, with round trips of 0.2 to 0.4 s and blocks every 0.05 to 0.2 s. The likely cause is that a follower then seldom has the whole log.
- A port that fails only at times can keep its leader. With 30% of replies lost, or all for 2.5 s in every 4, both followers were stale at 34% and 45% of looks. With 60% lost, one run handed over after 26 s, and one not in 60 s. Blocks went on.
- It found an older bug. Over TLS, a connection that a proxy has silently dropped is used again and again. When all were dropped, no block came in the 115 s watched, while plain HTTP recovered within 3 s.

**Commits.** 9fe6649.
