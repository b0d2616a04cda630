# Only gateways wait

Built in 2adeaf35 (the wire and operators), 3d81285e (key nodes) and 99133925 (gateways). [docs/reads.md](../docs/reads.md) has the rules, and [sessions](sessions.md) the reader's side.

## The problem

A read waited twice: at its gateway, and at up to 13 key nodes. So each key node had a pool, budgets, classes and a fetcher, and each gateway had credit, hedges and a selection to steer them.
These are processor microseconds on `45467612`, measured mostly once on a crowded Xeon with IFMA. The rooflines are computed.

| | Payslip | Statement | Old value | Payment that nobody reads |
|---|---|---|---|---|
| Gateways (roofline) | 280 (85) | 390 (100) | 415 (85) | 58 to 117 each |
| One key node (roofline) | 190 (79) | 610 (430) | 181 (79) | 885 |

An unread payment cost a key node more than any read, since it counted some 300 votes on it. And overload fed on itself: one gateway core opened 2,500 reads a second when offered that, and 510 when offered 8,000.

## The options

| Option | Result | Verdict |
|---|---|---|
| Batches, to key nodes that keep no request | A prototype's gateway took 125 µs for 291, and its key node 142 to 187 for 231. It opened 9,650 a second when offered 16,000. | Built |
| Ask exactly nine | 31% fewer asks for payslips and 12% for others, computed. A liar costs a second call. | Built |
| One vote for a read's list, and lists only of marked values | 22 KB to 2.6 for each payment and key node, computed | Built |
| Key nodes follow only final grants | No reverts and no old blocks to read again | Built. They still download whole receipts, so that `receiptsRoot` is checked. |
| Keep sealing before finality | Saves one round trip, but needs all the state that was to go | Lost |
| Keep each value's partial decryption | Only 19% of a flood's reads repeat a handle, and the proof is new for each. The time of an answer would also tell whether another has read that value. | Lost |

## Decisions

**A gateway brings the evidence, except for a payslip.** Fourteen votes with their paths are several kilobytes, and payslips come in bursts at finality. So operators still send key nodes their votes on marked values. That is only a cache.

**A window follows the key node's own waiting time,** as FAST TCP follows queueing delay (Wei, Jin, Low and Hegde, 2006). The node reports that time, so distance is no load. The prototype's fixed 40 ms of work would have starved a node that is 240 ms away.
In the fleet's model, three mistakes showed:

| Mistake | Effect | Now |
|---|---|---|
| Copies took any room in a window | With three very slow key nodes, 657 reads a second of a possible 1,500 | They take half, and none while a call is late. |
| The quickest node got a whole burst | Old values waited 7 s at nodes that were half idle | What a node has open counts in its rank. |
| Overdue values were asked of one more operator at a time | Six silent operators cost 2.4 s | Six more are asked at once, unless work waits. |

**One gateway's word is demand.** Before, five key nodes had to agree. A reader may have only one honest gateway, so no such vote is possible. A bad gateway can therefore raise covered work within its sponsor's turns.
It can also make a returning operator compute served payslips again, but only one for each slot and block. Two simulated runs hold that number at zero, and [now fail](bugs/replays-at-an-operator.md). The run that holds a new payslip's wait is unchanged.

**A key node believes a gateway's class.** To check it, it would have to follow marks and count reads. Gateways have equal turns, so a bad one gets its share of the payslips' threads and no more.

**Gateways keep wrong votes too,** since key nodes no longer see most votes. An accusation carries the evidence for the right value, so a key node believes nothing of it. The bound that let a liar [bury a vote](bugs/buried-vote.md) is not needed there: a gateway holds only votes on lists that its own readers wait for.

## Overload

Batches did not cure it. `gateway-bench` gave one core only old values, for 10 s, with a new permit for each and three calls for each late one. These are single runs, on a shared Xeon with IFMA, and count the reads that opened in the last 5 s.

| Gateway | Offered a second | Opened |
|---|---|---|
| Release, bca0601b | 7,000 | 361 |
| Debug, stops reading but drains each connection every 5 s | 4,000 | 2,196 |
| | 10,000 | 624 |
| Debug, with one read every 5 s (3f74ea65) | 10,000 | **3,254** |

In the collapse, 93% of the core went to the callers' thread, whose profile showed receiving and refusing. So a gateway now **stops reading** its heavy connections while its gate has a backlog. Their calls wait in sockets, and nothing is refused.
The debug build's capacity is under 4,000 a second, so the last row is over 80% of it, at two and a half times or more. The goal was 85% at three times. Its exact capacity was not measured, and neither was any run with `--tls`.

The gate was meant to go, and has stayed: it is what lets a payslip pass. A second listener for payslips would let anyone claim to be one.
The pause has two limits. A connection with an open payslip is still read, so one that mixes payslips with a flood escapes it. And a payslip on a heavy connection with none open waits behind that connection's other calls.

**Still wasteful.** While checkpoints stood in a national run, a gateway asked operators for 7.9 million values to serve 434,000 reads. By reading, each read with too few votes tries three operators for its paths in every round.
The two nodes have about 10,700 lines without their tests' files, of which the roll call is 850. The goal was 9,500.
