# Reads without votes: lists and paths

2027-01-08. [The docs](../docs/reads.md) describe the result, and [eight-lanes](eight-lanes.md) the arithmetic.

## The problem

In `payday-quarter`, `b170554` opened old values in 273 s, and its gateways' machines were full. A study profiled it, in single runs on a busy machine, in microseconds:

| Old value / payslip / statement | `b170554` | Roofline with IFMA |
|---|---|---|
| One key node | 970 / 749 / 3,175 | 29 / 29 / 160 |
| All gateways | 1,290 / 1,233 / 1,689 | 15 / 15 / 25 |
| All operators | 7,140 / 4,640 / 11,460 | 15 / 15 / 40 |
| The Rust reader | 2,927 / 3,319 / 11,416 | 130 / 130 / 625 |

Of an old value's 28 ms, under 6 were the curve. Each handle took 260 votes and 13 fetches, even when a checkpoint held its digest. Past 600 ms a reader called every gateway, so being slow made more work.

## The options

The figures are those of the study's prototypes, each by itself. The shipped changes were not timed one by one.

| Option | Before | After | Verdict |
|---|---|---|---|
| Old values from checkpoints | Operator 361, key node 4.3 KB | 156, 1.7 KB | Built in `1635eb40`. The prototype copied every manifest into each key node, which is 2.6 GB a payday. Now the gateway brings one path. |
| One signed list from each operator | A payment's two reads: operator 605, key node 3,983 | About 0, and 3,197 | Built in `a813991a` |
| One signature for a batch of answers | 27 | 1.4 | Built in `4eba98b9` |
| No hedged calls before finality | Gateways, a payslip: 1,275 | At best 450 | Built |
| Ciphertexts left out of answers | 70% of a statement's bytes | Not prototyped | Built in `927a565b` |
| Always ask nine key nodes first | All processes: 28,066 | 27,659 | Dropped, since a liar then costs a second. It is done only under load (`5d343443`). |
| One IO thread and one for sealing | 28,066 | 29,265 | Dropped |
| A binary format for readers | 1 to 4% of a gateway | | Dropped |
| Recovering signatures on the lanes | 33 | 12.4 | Not built, since it decides access. It is now a quarter of a key node's time for an old value. |

## What went wrong

- **Five senders can all be silent.** Only five key nodes send a ciphertext that the gateway lacks. If those were down, eight bare answers were of no use, and a page said "computing" when it should have said "too few key nodes". The gateway now asks the others.
- **That cure made a gateway panic.** A request that starts over keeps its answers and loses its route, and was queued without one. The simulator's 300 seeds found it. The run below had this bug, and did not meet it.

## A quarter of payday

[The question](a-benchmark-for-the-whole-payday.md#the-question-for-many-machines) was whether a rush that meets the flood holds its limits on gateways of two cores. [One emulated run](../results/lists-and-paths/payday-quarter-9290e92f.json) of `9290e92f`, on 39 machines with 105 cores, through the first release's payroll contract:

| p99, in seconds | Payslip | Small firms | Statement | Totals | Advances | Old value |
|---|---|---|---|---|---|---|
| `b170554`, on 162 cores | **11.9** | 8.6 | **158** | 142 | **176** | **273** |
| `9290e92f` | 8.22 | 7.09 | **91** | 91 | 22 | **5.3** |
| Limit | 9 | | 82 | | 30 | 2 |

There was no violation. Set-up took 116 s and the check 92. An operator ended with 4.8 GB on disk and 1 GB of memory, and spent 58 us on an operation.

**Old values missed only in two spells of 15 s.** Otherwise their p99 for any 15 s was under 1.9 s, and mostly under 0.5. I first suspected the two dead key nodes, but those were back by then.
In a rush, payslips keep statements from the slots for many seconds. When the payslips pause, operators finish statements faster than anyone can open them:

| Each second | Between the spells | In one |
|---|---|---|
| Statements opened | 0 | 1,000 to 1,550 |
| One gateway receives, in MB | 8 | 60 to 90 |
| Its machine's busy share | 0.6 | 0.9 |
| One key node, in cores of its three | 1.0 | 1.4 to 2.0 |

Each statement had waited over a minute, so its reader had called all three gateways, and each of those got all 13 answers: about 55 KB. Old values share that stream, and a key node returns credit only once its answers have left.

| Cure | Verdict |
|---|---|
| Readers hedge later | A gateway's "still computing" cannot be checked, so no time may be earned by it. |
| A stream of their own for old values | The machine is still full. |
| The gateway tells the key node that it was asked second | It needs a new field, and the order in which wants come says the same. |
| **A key node gives each gateway a head start on the next** | Chosen. The reader hangs up meanwhile, and the other copies never leave. |

A fixed 300 ms would be too short in such a crowd, and would slow every quick read behind a bad gateway. So the head start is a twentieth of the wait, up to 2.5 s. Two bad gateways then cost a late read a tenth more.

**Statements miss for want of slots.** The scheduler's model, which has no overhead and no flood, gives 73 s where `ideal.py` gives 55. On 95 slots it gives 82, and on 100 it gives 53.
The real slots were 99.5 to 99.7% busy in the rush, and their pads overshot by 0.2%. That is about 6 s more, and the crowds above add a few.
I guessed that the 120,000 extra additions of totals that are summed in parallel made the first gap. They do not: without them the model gives 72.6 s, and `national`'s slowest totals go from 65 s to 187. Chains and advances together cost one second.

## The next question for many machines

**Does the head start cure the old values, and does the quarter hold through the payroll that new firms get?** One machine cannot say: it has no wire to fill, and `payday-local` uses all its cores.
The whole payday should not be tried on a contract that has run only in small scenarios.

**It does not cure them.** [One run](../results/lists-and-paths/payday-quarter-a4080668.json) of `a4080668`, on the same layout and seed, had no violation:

| p99, in seconds | Payslip | Statement | Totals | Advances | Old value | Funded | Drain | Gas a payment |
|---|---|---|---|---|---|---|---|---|
| `9290e92f` | 8.22 | **91** | 91 | 22 | **5.3** | | 26 | 416,394 |
| `a4080668` | 8.35 | **99** | 93 | **32** | **11.3** | 120 | 25 | 299,988 |

The head start did what it was for. In the same spell, a gateway received about 16 KB more for each statement that was opened, where it had received about 50.
But the hosts were crowded. Two of the three gateways lost 0.53 and 0.62 s to other tenants for each second that they worked, and those two were near 0.9 busy through most of the flood, with or without statements.
Stolen time was not recorded in the first run, and the report counts it as busy. So these two runs cannot tell how much of the loss is the hosts', the new contract's or the head start's.

Either way a gateway of two cores has too little slack, and bytes are much of its load. Over the run, one gateway:

| | Measured | Target |
|---|---|---|
| Processor time for a request, of any kind | about 0.95 ms, of which 0.27 in the kernel | 0.2 to 0.35 |
| Sent to readers | 10 GB | |
| Sent to key nodes | 8 GB | |
| The tunnel between the machines | 0.4 of the gateway's own time again | |

What to try next, in this order:

1. **Replies that are not hex.** The study dropped that for 1 to 4% of a gateway's time, and did not count the wire. It would halve the 10 GB.
2. **Nine answers first,** and no ciphertexts again in a later line. A statement's reader is sent up to 13.
3. **A smaller want.** Each of 9 to 13 key nodes gets the request with its grant's list, the ciphertext and the path.

`national` was not tried: at these costs its 20,000 reads a second would take about 27 cores of gateways, and it has 24.
