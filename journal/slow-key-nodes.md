# Five slow key nodes

2027-01-08. [docs/reads.md](../docs/reads.md#which-key-nodes-are-asked) has the rules. Every figure here is one run. What this entry leaves open was [cured a day later](bugs/slow-key-nodes.md).

## The problem

In [the third national payday](rehearsing-payday.md#the-question-for-a-third-national-payday), old values crawled for 90 s while key nodes were level with the chain, and half idle.
The samples showed eight key nodes that all received the same 28 MB a second, and five that did not. Three of those had lost a quarter to a third of their machines, and two had just restarted. Key nodes were asked about 22 times for each read.

A read needs only one of five slow nodes. But a gateway filled each one's credit, which was seconds of its work, then lost patience and asked all the rest. So all five did the same work, and reads went at the pace of one of them.

The suspects from before were mostly wrong. Gates were empty, and 7,000 calls a second were still being judged, so the pool's lock and its re-polling were a cost and not the limit.
I first suspected the allowance for reading a key node's stream, but that counts processor time, and not waits for the lock.

## A model

`nodes/gateway/tests/fleet` runs three real pools in simulated time, each with an eighth of the load. Its readers hedge, and its key nodes are queues with a rate: 24,000 requests a second, or 7,000 if slow. Those rates are estimates from the run.
The old pool served a flood there at 7,100 reads a second and 16 asks each. Each column below is one of its tests, and waits are p99 in seconds.

| | Five slow, a flood: reads a second | Its old values | Two dead, four slow: old values | Two dead, three a block behind: payslips after finality | A backlog drains, a second |
|---|---|---|---|---|---|
| Before | 6,269 | 9.1 | 4.3 | 7.0 | 8,193 |
| **After** (`d951ec64`) | **19,455** | **0.38** | **0.41** | **1.1** | **20,969** |
| Without choosing by delay | 14,867 | 5.8 | 3.3 | 1.1 | 18,308 |
| Without sparing nodes for values that have no checkpoint | 10,264 | 9.8 | 0.72 | 1.1 | 20,969 |
| Without replacing stragglers one for one, and only by quicker nodes | 7,821 | 9.9 | 3.4 | 4.0 | 21,001 |
| Without stopping at 0.75 s of a node's work | 19,455 | 0.38 | 0.41 | 1.1 | 15,981 |
| Without sharing payslips among nodes that are behind | 19,455 | 0.38 | 0.41 | 4.0 | 20,969 |
| Without holding hedged calls for new values, or beyond 5 s | 16,549 | 3.7 | 0.41 | 1.1 | 19,639 |

Both bold rates are all that was asked. A want for a forgotten grant now also names a block 64 before the final one, so that a node which is behind need not wait. That was not timed.

The next national run, of `0a805410` with twelve gateways, had old values at 0.19 s and 10.2 asks for a read. No gateway used over 1.21 cores.
Key nodes had been rebuilt too, so that run cannot say what the gateway gained by itself.

## The price

With two silent gateways of three, in a flood with uncomputed values, the model opens 12,157 reads a second over ten seconds, where it opened 13,840. Hedged calls for values without a checkpoint are held for 5 or 10 s. Payslips and old values lose nothing.
A withholder and a liar among the same nine now cost two waits of 150 ms, where they cost one.

## What the model hid, and is still not cured

On a real network on one machine, with 3,000 reads a second for 30 s, five key nodes shared one core with a busy loop. Only the gateways differed between the rows. Key nodes were those from before that day's rebuilding.

| Gateway | Opened 39 s after the flood began, of about 91,000 | Asks for a read | Old value, p99 |
|---|---|---|---|
| Before | 18,586 | 26.5 | 91 |
| `4daeeec8` | 22,234 | 16.6 | 80 |
| Also counting the answers that a node owes | 88,399 | About 10 | The run was cut off before its check |

A node that is short of cores for sealing still takes wants in, and even its congested credit is more than it can seal. So it looks quick.
`918c35cb` is that last row, with one line more and a test. **It is taken back (`93f9e550`),** because it came minutes before the release, and no scenario with limits had been timed with it. The gateway's tests, the simulator's seeds and some fault tests passed. Time `flood` and `hostile-peers` with it, and put it back.

## What failed

- **Replacing stragglers at once** had two slow nodes replaced by the other two: old values took 6.4 s, which was worse than before.
- **Choosing by delay alone did not drain a backlog.** The new test of that first measured 8 s, most of which only fill the pipeline. Over the whole 14 s it still failed, since reads reached the 5 s after which all are asked. That led to the bound on a node's work.
- **200 overdue calls a second** would have held statements behind stalling gateways for as long as operators had a backlog, as an independent review found. Never holding them while key nodes are quick failed the flood's test. So they pass once they are overdue.

## Left as it was

- **An old value still costs a gateway about 300 us,** against 200: 298 on crowded cores. The profile is flat. The signature takes 15%, the kernel 20%, the allocator 11%, and all under the pool's lock 11%.
- **The payslips that were [lost at 68,000 calls a second](one-gateway-at-national-rates.md#beyond-its-capacity) are not explained.** A gateway on four cores, with the rig on twelve and 13,000 old values a second, turned away 424,000 of 891,000 calls and opened every payslip, in 0.27 s at p99.
  On crowded cores, where the rig starved too, most payslips were lost although the server shed nothing. So the rig's own cores are the likelier cause than the server's bytes.
