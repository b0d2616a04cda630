# still-weaker: eight groups of tests hold less than they did before key nodes and gateways spoke streams

**State:** open

**Found by.** The independent reviews of [the ported tests](../checking-the-ported-tests.md#still-weaker), which lists the eight.

**Cause.** Each old bound belonged to a mechanism that is gone.

**Fix.** None was made as strict as it was. By reading, each would then fail on a sound system, or only pass by luck:

| Tests | The old bound needs | What holds the present one |
|---|---|---|
| Two of gateways that stand by | A watch on the ledger's pool | Every try is judged, and the wait of one block is exact |
| A gateway's heavy checks; the room and the rate of best effort | Fixed rates in place of credit and memory | Exact numbers, which caught planted faults |
| A hedge for an old value | Holding it back without end, which leaves a reader to a bad first gateway | Four seconds of the five |
| A gateway's rate limit | Coming back within 2 s, which caused a collapse | No liar delays a call to another gateway |
| The prowler | More credit than all strangers have | Each target is repeated in the round after it was found |
| The audit | A refusal that can be told from a revert, and a key node's height at the moment that it takes a stream | The checks on either side of those gaps |

**Left to try.** A key node could report the head at which it first pushed, as an operator does. That would close one of the audit's two gaps.
