# Replicas that half fail

2027-01-04

**The problem.** Raft replaces a leader that is silent. An independent review found faults in which nobody is silent: a hung disk, a leader that is heard but cannot hear,
a log that vanishes after others have heard of it, and pools that disagree. No final block was lost, but blocks stopped, or a refusal proved false.

## A hung disk

| Option | Verdict |
|---|---|
| Exit when a write takes too long | A slow moment would need a restart, and a restart needs both other replicas. |
| Time each of the three writers | A read can hang too, and a slow index is harmless until blocks wait for it. |
| Hand over whenever a block is 2 s late | With slow disks all round, each leader would hand over before its first block. |
| **Hand over when a block is 2 s late and a follower has had the whole log all that time** | Chosen. Then the leader is all that is left to wait for. |

A leader whose block is that late also stops confirming its head, so every replica reports that it is out of touch.

The first test hung only the consensus log, with a named pipe, and blocks went on: the two followers are a majority without the leader. It is the block log that stops them, six blocks later.
The tests now preload a library in which no sync returns.

## A leader that cannot hear

Three replicas ran in network namespaces on a busy machine, with 1 s blocks, and every packet to the leader was dropped. The time is from then until a follower had a new leader's block.

| | Failovers | Time | Over 3 s |
|---|---|---|---|
| Before | 8 | 2.2 to 3.8 s | 6 |
| After | 20 | 1.75 to 2.4 s | 0 |

The leader's next block still arrived, and so did its next heartbeat 2 s later, on another open connection. Each made the followers put off their election.
Now nothing is sent to a follower while a heartbeat is more than 200 ms overdue, and that heartbeat is awaited for 3 s, which is longer than an election.

The first guess was that the engine abandons a heartbeat after 100 ms and sends another. It does not. Its own remedy, `quorum_loss_probe_interval`, was not tried: it begins only when the 1 s lease
has run out, which is too late for 3 s, and it would turn every late second on a busy machine into an election.

## A log that vanishes

A starting replica votes only for a log as long as the longest that it has heard of. If that ended in an uncommitted entry and was then wiped, nobody could be elected. Restarting the others cured it, and
a restart is safe at any time, so a replica whose log falls short now simply asks again. Asking again and nothing more would have been a little less safe than before: after the loss of two disks, it would replace
blocks that the replica knew had been shown. So each also reports its last applied entry, and nobody settles for less.

## Copies of transactions

Followers judged each copy for themselves, and never heard what the leader dropped.

| Option | Verdict |
|---|---|
| No copies | Every failover would lose a second of transactions until their senders noticed. |
| Put transactions in the log when they are admitted | A sync for each, and every byte twice. |
| List what was dropped in each entry | A late copy, a skipped entry and a change of leader would each need a rule. |
| **List what is still waiting, and forget the rest** | Chosen. Any one list puts a follower right, and a list may be cut short, because forgetting is safe. |

The leader refuses a transaction that others may hold only once a list without it is committed. That can take a block. A refusal of anything else costs one round of heartbeats, which shows that the leader still leads.

## One test that must not come back

With mirrors, killing both and restarting one brought finality back. The review asked for that test again. But the same two replicas see exactly the same when the leader was cut off, the others finalized blocks
without it, and the restarted one has lost them. `a_restarted_replica_and_one_other_are_no_majority_while_the_third_is_silent` plays that. With the planted bug `replica-asks-only-one`, which is what the old test would require,
the chain forks. Mirrors had no such case because they could never lead. To go on without a replica, start an empty one in its seat.

## A test that noted its baseline too early

2027-01-05. The test of a replica that is wiped during a reorganization once found block 61 final where it expected 60. That could have been a replica calling a block final too soon, so we reproduced it:
3 times in 147 on four crowded cores, each time with the replica at its leader's height. The test had stopped the clock by restarting the replicas, and noted the height before the new leader's first block.
It now waits for that block (`8d00571`), and passed 400 times in 400. An independent review delayed that block by 400 ms, which failed the old test every time and the new one never. It also put four faults into
the rule for readiness, and the tests caught the same ones as before.
