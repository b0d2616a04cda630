# A read from a follower that was just cut off is stale

2027-01-08. Fixed.

`payroll-under-faults` with seed 93003 and `--token`, on `567860a9`, broke `right` once in 5,937 commands. The run was not repeated.

| Seconds | The record |
|---|---|
| 160.14 | A fault shuts the port of `ledger-01`, a follower. It goes on answering the witness, with block 554 as final. |
| 160.42 | The leader calls block 556 final, which holds a pay run. |
| 160.59 to 160.70 | `payroll treasury` prints 342,401.46, which was right until that block. The check wants 278,844.49. |

So the figure was that of a final block, but of none that was the newest during the command. The record does not say which replica the client asked, so the cause is likely and not proved. No money was wrong.
A user could meet it by reading just after a command has said "done".

A directed test then showed it: for 1.5 s after a cut, a follower and its mirror both named an older final block, unmarked.

| Cure | |
|---|---|
| The client takes the highest final block among a majority of its endpoints | Not built. It cannot tell replicas from mirrors or from one proxy, both SDKs would need it, and the one replica that has shown the block may be the one left out. |
| The node confirms with the leader, as in Raft's read index | **Chosen.** It is in one place, and serves released clients too, since they know the mark. A mirror asks its source, which confirms in turn. |

It costs such a read one round trip to the leader and one of the leader's heartbeats. One question serves all who wait, so a node asks at most 200 a second. Nodes that follow the chain opt out, so finality reaches them no later than before.
