# Rehearsing payday

2027-01-08. Runs on many machines between [the first two quarters](lists-and-paths.md#a-quarter-of-payday) and the whole payday. All are emulated.

## The question for a third quarter

Those two missed the limits for statements (91 and 99 s against 82) and old values (5.3 and 11.3 against 2). Since then replies are binary, statements have a stream of their own and go to nine key nodes, and they pass the totals of large firms.

**Does the quarter now hold all its limits on gateways of two cores?** One machine has no wire to fill, and too few cores for the rush. The whole payday costs five times as much, and should not be the first to say.

**It collapsed.** [One run](../results/rehearsals/payday-quarter-502d17c7.json) of `502d17c7`, on 39 machines with 105 Zen 4 cores, had no violation:

| p99, in seconds | Payslip | Statement | Totals | Advances | Old value | Inclusion |
|---|---|---|---|---|---|---|
| The run | **13.8** | **171** | 226 | **312** | **172** | 7.0 |
| Limit | 9 | 82 | | 30 | 2 | |

| The clock | What happened |
|---|---|
| 900 to 1,100 s | The flood alone. Old values took about 0.5 s, with the gateways' machines 0.55 to 0.75 busy. |
| 1,100 to 1,180 | The rush filled them. Old values took 3 to 8 s, and payslips still 7.2. So the quarter would have missed without what followed. |
| 1,180 to 1,380 | Other tenants took 0.4 to 0.6 of the ledger's machine, and for 100 s nearly half of one gateway's. Inclusion took up to 45 s, and each gate filled with 131,000 calls. |
| By 1,480 | The gateways had caught up by themselves, two minutes after the flood. |

- A full gateway's own process got 0.85 of the two cores. The rest went to the tunnel, the virtual network and stolen time.
- The slow old values in the rush were the third whose first gateway was the slowest one. The second and third calls for statements never hang up, so after 5 s they stood ahead of new old values at its gate.
- I first guessed that readers prefer the first gateway, and that waiting reads cost time. The samples showed a slower host, and that a statement costs when it opens at three gateways.
- A budget for a reader's hedges was not built. Each worker's device makes one or two reads, so only a benchmark that shares a budget among people would gain.
- With six operators bad, the slowest of the other 14 sets the pace. One that lost half its machine kept only 0.7 or 0.8 of its slots busy.

## The question for a first national payday

Its gateways are expected to miss. But 25,000 firms, 6,000 payments a second and 960 slots have met the ledger and the operators only one at a time, and twenty such operators do not fit on one machine.

**What else gives way at ten times the rate: set-up, inclusion, the operators or the key nodes?**

**Set-up gives way, and so the rest is still unknown.** On 55 machines, `317aef7c` had given 22,133 of the 25,000 quotas after six minutes, and it gives them twice. I ended the run, which had cost 53 core-hours.
An account sends one transaction for each round trip, so that they arrive in order. Through a mirror that was about 60 a second. On one machine a round trip is too short to show it.

## The question for a fourth quarter

Statements' later calls now stand behind all others at a gate, gateways wake at a beat, and they exchange fewer messages with key nodes. The first rests on a rough model, since one machine cannot fill three gateways.

**Do those hold old values to 2 s in the rush?** The gateways keep their two cores. The ledger gets 8 for 4, and honest operators 3 for 2, so that stolen time there does not hide the answer again.

**They do, and the quarter holds all its limits.** [The figures](../docs/figures.md#half-an-hour-of-payday) have the run.

- It is one run, and its hosts were quicker (Zen 5) and less crowded than the third's. So it cannot say what the code gained by itself. The first quarter also had Zen 5 hosts.
- No gateway was ever over 0.68 busy, so the new order at a full gate is still untried on many machines.
- [The model](long-totals.md) gave statements 60 s, totals 91 and the slowest total 318. The run gave 62, 91 and 338. So the earlier gap between the two was not the operators'.
- **The largest firms pay for the statements.** In the rush, the slowest totals took over five minutes, and that firm's funding six. No limit counts that.
- In the flood, half of a gateway's machine was idle. Its own code took 21%, the kernel on its behalf 8%, and the tunnel 12%. No function took over 1.5%.

## The question for a second national payday

The registrar now sends 64 quotas at once. **What gives way next?**

**The read path does, with over half of its processors idle.** `567860a9` was set up in 204 s, on 55 machines with 408 Zen 5 cores. I ended the run after 205 of its 341 s, since the load machines had used up their 20,000 open files. So its answers were never checked, and it never met the larger flood.

| The clock | Payslip, p99 | Old value, p99 | Waiting at the fullest gateway | At one key node | Gateways' machines busy |
|---|---|---|---|---|---|
| 30 to 105 s, with 5,000 old values a second | 7.1 to 7.6 | 0.3 to 1.4 | 2,000 to 6,000 | 3,000 to 9,000 | 0.2 to 0.4 |
| 105 to 120, as the peak begins | 7.6 to 8.2 | 25 to 39 | 17,000 to 41,000 | 10,000 | 0.3 to 0.4 |
| 120 to 160 | Over 30 | Over 30 | Up to 188,000 | Falling to under 1,000 | 0.35 to 0.55 |
| Then | Almost nothing opened | | | | |

- **The ledger kept up:** inclusion took 2.8 s at p99, against 3. Its leader used 3.5 cores and 2.3 GB.
- **Operators kept their 960 slots busy,** on at most 4.8 cores and 2.2 GB. Their backlog reached 1.3 million operations, and was falling.
- **First a limit that is not the processor.** Requests piled up in the gateways' pools while key nodes held no more, and were 0.4 busy. One gateway lost a third of its machine to other tenants just then.
  The suspects are the key nodes' credit, whose constants (`GATEWAY_LIMBS_PER_S`, `CONGESTION_FACTOR`, `SEALING_LIMBS`) take no account of their cores, and the one lock and poll of a gateway's pool. None is proved.
- **Then connections.** One payslip reader in 50 has connections of its own, as a real one would, and late readers call all three gateways. Each gateway had over 19,000 connections for 13,856 places, and up to 15,000 more just closed.
  Its callers' threads then spent most on the kernel's locks and on one closure. The hashing and `retain` beside it fit `laggards` in `room.rs`, which looks at up to 512 connections for each newcomer to a full room.
  The lead alone held about 20,000 sockets, many more than its late cold readers should need. So it may not close those that it gives up.

What to do before the next try:

1. Find the first limit on one machine, with one gateway of eight cores and as few other nodes as will do.
2. Fill a gateway's places there, and make it go on serving payslips.
3. Count a late reader's sockets, and have the benchmark keep its own files open.
4. Profile `flood` [without IFMA](cheaper-gateways.md#against-the-release-without-ifma).

## The question for the whole payday

The quarter held, but it is half an hour: a backlog, a store or a queue that grows slowly has had no time to show. Twenty operators with 40 million operations each need 350 GB of disk, which one machine here lacks.

**Does the whole hold its limits for two hours, what grows, and how long does a wiped operator take to return?** The model expects statements of 99 s and totals of 91.

**It holds, and only the stores grow.** [The figures](../docs/figures.md#the-whole-payday) have the run. Its report names `d9bf5c4e`, whose Rust is that of `567860a9`.

- Set-up took 364 s. Saving the ledger and checking took 327, and 13 GB.
- The model was within 4%: statements took 102 s, and totals 95.
- Three rushes each left over two million operations unrecorded, and each backlog was gone within ten minutes. The least busy operator kept nearly all its slots busy in them.
- The flood ended as the first rush began, so old values had it easier than in the quarter.
- The machine of operator 13 vanished at 2,002 s. That was luck: it was one of the six bad ones. An honest one would have been a seventh, and no standby ran. I let the run go on.

| Median MB of one node, in the ten minutes from | 0 | 30 | 60 | 100 | 110 |
|---|---|---|---|---|---|
| Operator | 361 | 381 | 662 | 703 | 622 |
| Key node | 634 | 848 | 952 | 964 | 884 |
| Gateway | 216 | 261 | 379 | 451 | 393 |
| Ledger | 835 | 709 | 766 | 804 | 718 |

Memory steps up in the first rush, and mostly stays. The gateway's went on rising a little with later rushes, so two hours do not show that it has a ceiling.

## The question for a third national payday

Each cause of the second's collapse was then found alone, on one machine: [a key node's one access check at a time](national-key-nodes.md), [a gateway's lock and its evictions](one-gateway-at-national-rates.md), and [a client's sockets](late-readers.md). The credit, my first suspect, was not one.
No machine here can give 13 key nodes that rate at once. [The layout](a-benchmark-for-a-national-payday.md#the-layout) now has eight gateways and twelve mirrors, for the sake of their links.

**Do the cures hold together, at the peak and in the flood of 20,000 a second?**

**No. It now finishes with every answer right, and misses five of its eight limits.** Payslips and statements took 80 s, and old values 204. [Its report](../results/rehearsals/national-6a619008.json) names `369a1561`, whose Rust is that of `6a619008`. Other tenants took up to half of single machines.

| The clock, for one shard's readers | Payslip, p50 and p99 | Old values opened a second, times eight | The slowest key node, in blocks behind | What happened |
|---|---|---|---|---|
| 80 to 120 s | 7.1 and 8 | 4,600 to 4,900 | 0 | All was in time. The second run had given way at 105. |
| 120 to 170 | Up to 18, and over 56 | 900 to 2,200 | 5 to 18 | The peak, and from 125 s two key nodes were dead. |
| 170 to 270 | Back to 6.9 and 10 by 220 | 900 to 2,300 | 0 to 2, from 180 | Gateways filled to 200,000 calls each. Six to eight million operations had no checkpoint. |
| 270 to 380 | 6.9 and 8 | Up to 10,700 | 1 | Checkpoints caught up, and so did the reads. |

- **Key nodes could not follow the chain at the peak, on 2.5 of their 8 cores.** Those that lost a fifth or more of their machines fell behind. With two dead and two late, exactly nine were left. So something on a block's way in is serial; [the one lock](national-key-nodes.md) is the suspect.
- **Old values stayed slow for 90 s after the key nodes were level,** and recovered only with the checkpoints, just after the large flood had ended too. At 230 s a key node was asked 10,300 times a second, proved only 2,700 values by a path, and held under 8,000 requests.
  So the backlog stood at the gateways. Three suspects, none proved: a value without a checkpoint takes the way of votes; credit comes 32 times more slowly under congestion; and a gateway looks at each hedged call that it holds every 300 ms, under its lock. Its four threads for the pool added up to 0.86 of a core, with `poll` and its trees' searches on top.
- **Operators kept only 0.75 to 0.84 of their slots busy as the peak began,** and then 0.94 to 1. One that lost a fifth of its machine kept 0.85 to 0.9. With six bad, the slowest sets the pace: at 230 s it had 1.2 million operations left, and the quickest none.
- Inclusion took about 2 s until 240 s. It missed only from 250 to 290, while the ledger was not busy and each load machine held some 150,000 reads. So that miss is probably the benchmark's, which names itself a bottleneck.

Before the next try, on one machine: give a key node the peak's blocks with a third of its time taken away, and read values whose checkpoints are 100 s late at 20,000 a second, with hedges.

## The question for a fourth national payday

The third's samples cleared the credit and the operators. They pointed at [the key node's lock and its follower](national-key-nodes.md), and at gateways that let slow key nodes set their pace.
Each cure was measured alone. The layout now has twelve load machines and twelve gateways, and eight cores for a mirror.

**Do key nodes now keep up at the peak, and what gives way first at 20,000 old values a second?** That flood needs some 150 cores for the reads alone.

**They do, and nothing gives way in the flood.** [The run](../results/rehearsals/national-0a805410.json) had the programs of `0a805410`, though its report names a later commit. Other tenants again took up to half of single machines. It had no violation, and missed two limits.

| Payslip | After finality | Small firms | Statement | Totals, median and slowest | Old value | Inclusion | Drain |
|---|---|---|---|---|---|---|---|
| **11.6** | 0.25 | 7.5 | 14.3 | 6.9 and 111 | 0.19 | **4.1** | 15 |

Both misses are one: from 129 to 150 s, the largest firms' batches were included up to 9 s late, while others' in the same blocks took under 2.
I suspected the leader, whose producer was in a wave 96% of the time. But its pool never held much over a second of transactions, so I ruled it out, wrongly.
An account sent its next transaction only when the last was answered. A large firm owes ten a second, and we guessed, without measuring it, that a round trip behind 14 MB blocks took over 100 ms.

## The question for a fifth

The benchmark's employers now send each batch when it is due (`6cdccb46`). The shipped clerk still waits for each answer: a batch that a kill leaves behind a gap in the nonces could land after a later reversal.
Operators now take a large block in by slices. **Was the round trip the whole cause, or is the leader's producer next?**

**The producer.** [This run](../results/rehearsals/national-4ace229e.json) had the programs of `4ace229e`, and some slower Zen 4 hosts. Payslips took 23.9 s, statements 26.9 and inclusion 13.2. The rest held, with no violation.
The leader lost up to 42% of its machine, and the backlog now stood in its pool. One firm got nothing for about ten seconds, and then five to nine batches a second where it owed ten. Two rules against hostile senders fit that:

- One overrun made a sender slow, and a slow sender runs only when nobody waits. The leader counted five overruns at the peak, and two in the fourth run, which I had overlooked. A thread's time here seems to include the host's pauses.
- One run of over 20 ms kept a sender out of others' waves, and a batch takes nearly that on a busy host.

## The question for a sixth

A steady sender is now slow only after two overruns in a row. It leaves others' waves only if its runs average over 40 ms. The price is that a hostile sender can get one more free try after each transaction that it pays for, and can stretch each wave to 40 ms.
Running several of a sender's transactions in one wave would lift the limit further, but changes execution itself, and was not tried. **Do large firms now keep up?**

**Unknown, since reads collapsed.** This run had the programs of `9e6c53dc`, and again some older hosts. One load machine's waiting reads rose from 136 s, soon after two key nodes were killed, and reached 68,000 in the flood.
They then opened at tens a second, and 65,000 still waited at 526 s. Checkpoints stood still behind 12.4 million operations until 386 s.
I ended the run for lack of time, before its check, and kept only its progress log. So it has no figures, its answers are unchecked, and the cause is not known.
It resembles [the collapse with key nodes that lack cores](slow-key-nodes.md), whose cure (`918c35cb`) I had left out as too little tested. A slow operator, or the change to the ledger, is not ruled out.
