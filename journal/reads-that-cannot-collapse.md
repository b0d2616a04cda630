# Reads that wait without asking again

2027-01-05

This replaces most of [hedged-reads.md](hedged-reads.md) and [direct-reads.md](direct-reads.md). [docs/reads.md](../docs/reads.md) describes the result, and
[results/round-3.md](early-figures/round-3.md) has every figure.

This design alone still collapsed. [The gate](gate.md) and [a quarter of payday](a-quarter-of-payday.md) tell what else it took, and supersede what is said here of those runs.

## The problem

At `c5179cf` every hop polled on a timer and forgot a caller who was late. Key nodes were asked 52 times for a request when all was well, and up to 547 times in a backlog, where 13 are needed.
So traffic grew with the backlog times its age. In `payday-quarter` the amounts that workers opened fell from 3,000 a second to 250 and stayed there, with operators and key nodes idle.
Each earlier symptom had got a rule of its own, and a review counted about 95 of them between a click and the plaintext.

## The decisions

Only the chosen designs were built, except where a commit is named. The figures for the others are arithmetic.

**How a node waits for another.** A WebSocket for each class, on which a want is said once.

| Option | Why not |
|---|---|
| Longer polls and longer memories | Tried before this round. Every figure improved, and recovery on 12 cores still took 43 to 88 s. |
| One HTTP/2 request that streams both ways | The classes would share a TCP connection, so a payslip could queue behind a megabyte of statements. |

**How a reader waits for a gateway.** One HTTP call whose reply is a stream of JSON lines, with no time-out. A WebSocket would cost a gateway far less for each request, but only when
many requests share it. That is true of our benchmark and not of people, so it would have improved the figures and not the product. With a stream the client no longer says what it has,
what it needs or whom it distrusts: the gateway passes on every answer, and the reader hangs up when it has enough.

**Where a backlog waits.** The first plan was that gateways forward everything, and key nodes shed by id so that they all shed the same requests. But a key node then checks the signature of every request that is
offered. At three times its capacity that is over a third of its time. So key nodes give credit, and the backlog waits at the gateways. Shedding by id went too. Since a gateway keeps the answers that it has, and asks only
those that refused, key nodes need not agree on what they shed.

Credit slows to a 32nd when the workers are behind, and does not stop. If it stopped, one tenant could park many requests behind one handle, release them all at once, and keep everyone else out until they were sealed.

**Who knows when an answer could exist.** A hedge should start then, and not 300 ms after a payslip is asked for, which is six seconds too early. The plan was for the reader to know. But it cannot take a gateway's word, so it would
have to follow the ledger, and opening a payslip must cost the ledger only a few calls. The second gateway follows the ledger anyway. So the reader still calls all three within 600 ms, and a later one waits for finality and then for
the others' head start. That is one rule, where there were five and a watcher of the ledger's pool. It costs two idle calls for each payslip. With a bad first gateway, operators also hear of that payslip only after finality.

**How a restarted key node knows a payslip.** It could believe the gateway, but a bad one would then make a payslip of everything. It could read the last N blocks, as it did, but an outage is longer than any N.
Now the gateway names the block, and the key node reads that one. It needed such a step anyway, for old requests on the ledger.

**What was deleted and not replaced.** Readers no longer report liars to gateways. With a lying key node, a reader therefore pays for a failed batch and some single checks on most reads. That is the reader's
own processor, and a few milliseconds.

## What it came to

| | `c5179cf` | Now |
|---|---|---|
| Lines of the gateway, without its tests | 3,334 | 2,387 |
| Lines of the key node | 3,542 | 2,820 |
| Lines in the new shared parts: `fair`, `reads`, and the streams of `node` | | 916 |
| Named constants in all of those | 156 | 89 |
| Fair queues, token buckets | 5, 4 | 1, 1 |

The review had estimated 1,700 lines and 60 constants. We did not get there. Some 550 of the gateway's lines serve claims, handles and the dashboard, and did not change.

## What failed, and wrong guesses

**"The new path cannot collapse." It did, in four runs of four.** The scenario `ramp` offers ever more old values, up to 30,000 a second. Neither the simulator nor any scenario of ordinary size showed these faults.

1. *The client queued its calls in its own HTTP/2 stack.* It had four connections to a gateway, and a connection starts its calls one at a time, each with a hand-over between two tasks. On a busy machine that is a few hundred
   a second. On one machine, 125,000 reads were waiting while each gateway held under 2,000, and payslips behind them never opened. On many machines the gateways filled up with half a million calls.
   A client now has about as many connections as each has calls (`7f68ad0`).
2. *The gateway's one task that talks to key nodes queued behind all its callers' tasks.* It sends a bounded amount each time that it runs. From 10,000 calls a second it ran ever more rarely, and answers fell from 7,500
   a second to about 1,000, with key nodes 85% idle. Stack samples showed half of the threads waiting for the pool's lock. That task, the streams and the ledger now have threads of their own (`31f9ee5`).
   Answers then held at about 6,000 a second, but payslips starved.
3. *The backlog stood in 13 queues, one for each key node.* Keeping them took two thirds of the time under the pool's lock. There is now one, and only its head is in each key node's (`03bfa6e`).
   We guessed that this would free the lock. It gave 6,300 to 7,000 answers a second, and payslips starved as before.
4. *One lock, and one run queue, serve all classes.* [The gate](gate.md) fixed this later. From about 7,500 offered reads a second, most of a gateway's threads wait for the lock in `Gateway::subscribe`, at 40% of its eight cores.
   No single thing holds it: samples are spread over admission, pushes, messages, the fair queue and waking callers. Once a call takes over 300 ms, each reader calls all three gateways, which triples the load
   and keeps it there. A payslip's call waits in the same line as all the others, since its class is only known behind the lock.

`payday-quarter` with two-core gateways collapsed too, when its flood began, and sooner than `c5179cf` had. We did not sample that run. Its gateways were busy and its key nodes idle, so we took it for the same fault. That was never shown.

The lesson is that "waiting costs only memory" must also hold for the run queue and for the transport, and that only an overload of real processes tests that.

**"Always shed the oldest."** A caller that asked again for whatever was shed then turned a full pool over before anything in it was done. Porting the old tests found that. The oldest now goes only after three seconds (`a7a6285`).

**"Classes that share nothing cannot delay each other."** A gateway and a key node can class one request differently, and such requests held the payslip stream's credit for 76 s
([attacking-the-read-path.md](attacking-the-read-path.md)).

## What remains

The last of those runs of `ramp` had lost its highest steps, to match the measured peak. That changed the workload of a failing test, so they are back.

**Smaller things,** none of which loses data or gives a wrong answer:

- A bad gateway can replay recent payslips in their own class, and a gateway can time what follows a decoding ([attacking-the-read-path.md](attacking-the-read-path.md)).
- A gateway that restarts serves a payslip that is older than 128 blocks as covered.
- One liar's vote makes a key node ask for a proof, every 16 s in the end. It is the last poll on the path.
- Key nodes tell operators of handles in order of arrival, with no turns among tenants.
- A peer that connects anew escapes the slower credit that it had earned.
- All 13 answers repeat the ciphertexts.
