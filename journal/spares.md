# Spares take the seats of absent and lying operators

10 January 2027.

## The problem

With six operators bad, all 14 others are needed. If each is down 0.1% of the time, payday stands still for 1.4% of it (computed). In a test across regions six lied and one died, and no payslip opened until nine key nodes had replaced it by hand, after a delay of two days by default.
The key nodes held signed proof against the liars all that time.

## Who decides

| Option | Verdict |
|---|---|
| Reward whoever signs a checkpoint, and drop the others | The submitter picks the signers, so operators could censor each other. |
| A challenge on the ledger | A withholder answers it, and goes on withholding. |
| Open entry by a bond | Knocking an operator offline would buy its seat. |
| Anyone proves a lie on the ledger | A sketch took 108,000 gas for a vote and 54,000 for an endorsement. It is needed only to take a bond, and there are none yet. It needs a recorded root too, which a standstill lacks. Not built. |
| **Key nodes admit spares beforehand, and nine marks make a swap** | Chosen. Nine can read everything already, so nobody new is trusted. |

`Committees` had 3,380 bytes left, and the swap took more. Its constructor creates `Spares`, and its fallback delegates to it. So there is no new address, no new name in a release, and nothing to add to the network file.
A swap leaves the epoch alone, since approvals name the epoch and every node restarts at a new one.

## How a key node judges

[The first roll call](calling-the-roll.md) asked for one predictable value, on the stream for payslips. This one downloads a random final block by itself, draws four values, and makes a plain call. It outlives any change in the way that reads take.

| Question | Chosen | Rejected |
|---|---|---|
| When is a seat dead? | No answer for 45 s, while fewer than 14 vote. That needs no new value. | Missing most new values for a minute. Under a backlog seven agree on none, and a prototype took three minutes. |
| How does a withholder differ from a wiped operator? | By its rate of votes. Late ones count while their batch is unrecorded, and a lost disk makes them count again. | By what it says of itself, which a withholder can say too. By how late it is: a prototype unseated a wiped operator that way, and a spare would have had the same backlog. |
| What proves a lie? | Contradicting 14 | Contradicting seven, which six bad seats and one bad spare could turn against the honest. That only shows it as lying. |
| What if many are gone? | Nobody is marked unless the ready spares would restore a quorum, and the clocks start anew. | Only holding the marks back. When a partition healed, the eighth operator to return would have unseated the other twelve (by reading). |
| How does a node take a new holder? | Each `Peer` follows its seat, and signatures are checked against one shared view. | A restart, as at a new epoch, which stops reads. |
| Does a spare copy the past while it waits? | No. It starts as a wiped operator, which votes within seconds. | Copying needs a second kind of operator, and an allowance at every peer. It would shorten the time for which the new seat lacks old values. Not built. |

A restore needed no change to votes. Marks name the restore mark, and no seat passes for 3,600 blocks after one, since every operator must be started by hand.

## What failed

- **The simulator found withholders that outlasted a backlog,** in 8 seeds of 200. At most six values of a kind could wait for agreement, so under a deep backlog nothing was agreed for minutes, and the clock stood still. One in six further values is now taken, which left 3 of 400.
  Those had a key node that started during the backlog, and four bad ones. It knows only new values, so it judges nobody until the backlog reaches them. That stays, and the simulator's calm now counts from the backlog's end.
- An independent test restarted or paused up to all key nodes every 5 to 15 s, and no seat passed for four minutes. Each start begins the 45 s anew. That stays: a node that was away cannot know that the operator was.
- An operator that still copies the past refuses a call of which it lacks any part. It would have looked absent for days, so it is then asked for one value at a time.

On `1e4f0c30`, 10,000 seeds then passed. They had 45,477 swaps and 89,824 reorganizations, and unseated no honest operator. The operators and the contract are models there, and only the roll calls are real.

## On real processes

Single runs on four shared cores, with a debug build and a waiting pad.

| Run | Result |
|---|---|
| Four operators, two killed (`a_spare_ends_a_standstill…`) | Key nodes marked both after 45 s. The spare was ready 1.2 s after the first mark, and key nodes took it in after 1.9 s, with 200 ms blocks. |
| `seventh-at-once` at a tenth of its load, on `e15592ed` | Six seats swapped, and no violation. The longest payslip took 27.9 s against a limit of 110, and the drain 20.9 s against 30. It is under 45 s because the withholders' time had begun 20 s before the death. |

`seventh` has not been run.

## What it does not do

An operator sees who calls. One that answers key nodes and starves gateways keeps its seat. Asking through gateways would hide the roll call, but would let the gateways, which nobody trusts, unseat anyone.
So two things only inform `status`: a key node notes who lists no payslips while a quorum does, and a gateway names those for whose votes payslips have waited 15 s. The first could take a seat, but an operator that finishes a backlog early looks the same.

A partition that hides an operator from nine key nodes cannot be told from its death. It then loses the seat, and returns as a spare.
