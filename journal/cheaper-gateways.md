# Cheaper gateways

2027-01-08. It follows [lists-and-paths](lists-and-paths.md), where gateways of two cores were full at 0.95 ms a request, against a target of 0.2 to 0.35.

## How it was measured

A cut-down scenario on ten shared cores: first payments with a payslip and a statement each, and then 12 s of old values. Time is the scheduler's, for all threads, with idling included. Bytes are the sockets' counters.
**Every figure is one run, on a machine with a load of 30 to 300.** Bytes repeat well, and times do not. With three gateways and 2,000 old values a second those cores were full, and the times showed only how much readers hedged. So later runs have one gateway and 700 a second.

The profile of `793fc71d` is flat:

| Kernel | Recovering signatures | Runtime | Allocator | Pool | HTTP/2 | Router | JSON and hex |
|---|---|---|---|---|---|---|---|
| 19 to 22% | 11 to 16 | 11 to 13 | 10 to 12 | 10 to 13 | 6 | 5 | 3 |

By estimate, a reader with a connection of its own cannot cost much under 80 us: one recovery (35), and two reads and a write (45).

## Each change by itself

| Change | Measure | Before | After |
|---|---|---|---|
| Binary calls and replies, with no ciphertext twice (`55ad8845`) | Bytes to readers for a payment | 75 KB | 32 KB |
| | For an old value | 10 to 11 KB | 4.5 to 4.9 KB |
| | The gateways' time for an old value | 676 us | 707 us: no gain that the noise lets one see |
| Threads wake at a beat of 5 ms (`f375e1ad`) | Time for an old value | 879 us | 649 us |
| | Context switches for it | 6.1 | 3.6 |
| | Its median wait | 51 ms | 53 ms |
| | Time for a payment, at 28 a second | 1,547 us | **1,832 us** |
| A reader verifies on threads that do not spin (`ab4a1470`) | The kernel's part of those threads' time | 60% | 8% |
| | The reader's time for an old value, with the benchmark's records | 1,696 and 1,861 us | 1,195 us |

The reader's time fell by 9% between the beat's two runs, with no change, so that much of its gain is noise. A nearly idle gateway loses by the beat, since each rest is one more wake-up. A full one never rests, and gains nothing.
The same holds for a reader: in a run with a backlog, the old threads had no time to spin, and it took 1,119 us.

**The targets are missed.** An old value still costs a gateway three times its 200 us at this rate, and a reader nearly twice its 650.

## Why old values took 5 s

A quarter of payday on `502d17c7`, with binary replies and without the beat, missed again and then collapsed. For 40 s before that, almost exactly a third of the flood took 5 to 10 s, and nearly all the rest under 3.
One gateway's host needed 1.3 times as long for the same bytes. My reading is that its queue grew until it equalled the setback of hedged calls, at which the other two take over, and that both then did the same read.

[A rough model](gate-model.py) of three gates has the same signature. Its costs are guesses, so it can only rank the policies. Old values' p50 and p99, in seconds, as the gateways get slower:

| Reads that a gateway can serve in a second | 775 | 710 | 650 |
|---|---|---|---|
| As it was | 0.1, 0.4 | 0.6, 2.7 | 0.6, 7.6 |
| A setback of 1 s for single values | 0.1, 0.4 | 0.8, 4.5 | 5.9, 11.5 |
| A gateway that is behind refuses a first call once | 0.1, 0.4 | 0.5, 0.7 | 0.6, 5.2 |
| Newest first | 0.1, 0.4 | 0.4, 0.7 | 0.4, 1.0 |
| **Statements' hedged calls last** | 0.1, 0.4 | 0.4, 0.7 | 0.6, 1.2 |

I was about to build the shorter setback, which is the worst. A statement waits for operators, so its two hedged calls outlast any setback and then stand ahead of every new call. They are a quarter of the model's work.
They now stand behind all others, and keep every 16th turn, which the model lacks. That has a price: behind two bad gateways, and at a good one that is full, statements are slower than they were. Newest first would starve the oldest calls.
No run on many machines had tried this when it was written.

Replies for several values also get only every second turn while others wait (`66675421`). That was not measured.

## Not built

| Idea | Why not |
|---|---|
| Nine answers first | Under load only nine key nodes are now asked, which saves their work too. |
| Many reads on one stream, or a budget for a client's hedged calls | A real reader is one device with two reads. Only the benchmark would gain. A gateway that stalls also "answers", so it could use up a budget. |
| No recovery at the gateway | A forged call could then spend a reader's allowance and a payslip's mark. |
| A later purge of freed pages | Page faults took 14% in the collapse, but memory doubled meanwhile, so I took them for growth. Not measured. |
| Less memory for a waiting call; a read that skips the router's layers; recovery on the lanes | No time. These are next. |

## Against the release, without IFMA

`flood`, emulated, with `b170554` and `56500e8a` in turn on 32 AMD EPYC cores that lack AVX-512 IFMA and ran nothing else. No run had a violation.

| Seeds 22096, 22097, 22098 | `b170554` | `56500e8a` |
|---|---|---|
| Payslip, p99 in seconds | 7.44, 7.53, **9.08** | 7.18, 7.23, 7.16 |
| Old value, against a limit of 1 | **13.3, 22.6, 28.6** | **26.3, 21.5, 9.3** |
| Core-seconds for the whole run | 2,417, 2,520, 2,534 | 2,504, 2,497, 2,300 |
| Busy cores, median: key nodes, readers, gateways, operators | 7.4, 6.7, 1.4, 3.0 | 7.2, 5.7, 1.2, 1.9 |

**There the new read path gains nothing for old values.** The benchmark named its own verifiers a bottleneck in four of the six runs. With IFMA and Zen 5 cores, the same scenario takes 0.24 s.
It was not profiled. My guess is that a full machine makes every read late, and a late read goes to three gateways and 13 key nodes, which undoes the savings.
