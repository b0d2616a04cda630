# Gateways in a flood

10 January 2027. [docs/reads.md](../docs/reads.md) has the rules.

## The problem

In [`national` on tables](national-on-tables.md), six gateways had to open about 26,000 values a second, and opened 13,000. Payslips waited in connections that a gateway had stopped reading.
After the flood each gateway held only about 2,700 reads and was still flat out, while readers sent about eight calls for each answer. In a later run across regions, one gateway turned away 1.5 million calls and served 294,000.

Unless a run is named, figures are single runs of `gateway-bench` on a shared Xeon with IFMA, at loads of 40 to 400. Equal runs differed by a tenth, so **smaller gains are from profiles, and were not timed by themselves.**

## Where the time went

The profile is flat. These are microseconds for each read, at 2,450 a second of all kinds, on `ab86075c`.

| Item | Before | The least | Change |
|---|---|---|---|
| The permit's signature | 66 | 8, eight at a time | Calls that come together are checked together (`628a8a8e`): 31 |
| The reader's HTTP/2 connection, with the kernel | 53 | Two system calls, about 15 | Calls that can wait share few connections (`0cd337ba`): 42 |
| The rest of a call: its task, router and accounts | 53 | | Replies take no turn at the gate (`628a8a8e`): no gain that showed |
| Asks: encoding, sending and replies | 59 | 11 KB, about 10 | Batches gather for 40 ms (`ab86075c`, already in this column), and are encoded in a kept buffer (`e2500873`) |
| Votes | 27 | | One is counted without looking through the others (`27e865e8`): not measured |
| The pool's poll, screening, fetching, blocks and threads | About 145 | | None |

The right column is from 4,260 reads a second, so larger batches are part of its gains. The least for an old value is thus about 50 µs with its hashes and its screening, and its limit on a Zen 5 is 130.

| Load | µs for each read |
|---|---|
| Old values alone, 4,000 a second, on one core | **137** and 139 |
| A sixth of the national peak, with blocks of 1,500 programs | 346 and 374 |
| A TLS connection for each read, with a P-384 certificate, at 400 a second | 1,060 |
| The same with P-256, at 600 and 1,500 a second | 638 and 626 |

In [the next `national`](national-with-faster-nodes.md), a gateway used about one core for the whole flood once it went by paths, and 1.3 or more while it went by votes. Its readers share connections. With one each, the flood would need about 16 cores.

**A wrong guess.** Gathering and pacing were expected to cut a gateway's time by a third, and the benchmark showed nothing: 470 µs before and 492 after. They stay, since a key node pays 287 µs for a read that comes alone and 90 for one of eight.
Gathering at every poll failed two tests of slow key nodes, so a lane gathers only while they keep up.

**Not built.** A server on the HTTP/2 library alone, with no task for each call, might save 50 µs. It would be a second server, with its own accounts of memory.

## A payslip never waits unread

Nobody can tell what waits in a socket. So a gateway must either read everything, or be told what it may leave.

| Option | Result | Verdict |
|---|---|---|
| Stop every heavy connection, as before | It breaks R18. By reading, it also fed the collapse: a stopped connection missed its pings, died, and its calls were sent again. And each was read every 5 s, however many there were. | Lost |
| A route for payslips | A browser has one connection whatever the route, and a proxy that nobody has set up mixes them. | Lost on paper |
| Read everything, and have the client keep a window of calls without a reply (`21ebaca7`, `1fb588e6`) | One core opened 5,470 a second when offered 20,000. But that was with readers who shared their windows, and **strangers would not.** | Undone |
| Stop only connections whose calls all say that they can wait (`d84a3961`) | Below | Built |

The default is thus the safe one: the SDK, other clients and any proxy that names itself are always read. Whoever says it wrongly delays only its own connection.
Copies have connections of their own, which are stopped by the gate's backlog of copies, so first calls never wait behind them. Stopped connections take turns by address, about a hundred calls at a time.
An independent test found that a stranger could keep them stopped for ever, so they get two turns a second whatever the backlog (`e19ddabc`).

**What that costs.** Only Rust clients with many reads are ever stopped. A crowd of browsers behind a proxy is held only by the gate, and then refused. A proxy that shares HTTP/2 connections and does not name itself is safe only once a connection has carried an ordinary call.
A crowd with its own TLS connections waits for handshakes, and a payslip's is among them.

These are old values alone, from independent readers, on `7090818d`. The slowed gateway shared its core with four busy loops and got about a third of it, so that three cores could offer three times its capacity.

| Gateway | Offered a second | Opened in the second half |
|---|---|---|
| One core | 6,000 | 5,905 |
| | 10,000 | 4,411 |
| Slowed | 1,500 | 1,506 |
| | 2,000 | 1,147 |
| | 5,000 | **1,180** |

So goodput stays flat, at about three quarters of the most that was served without a backlog. **The goal of 85% is missed.** By reading, calls that have waited are out of the cache, and stale copies still get one turn in sixteen.
The first form of this design read copies whenever first calls had no backlog. It could not be judged, since the benchmark's readers starved its stand-ins for key nodes, which now have threads of their own.

## When checkpoints stand

| Before | Now |
|---|---|
| Each read without a quorum sought its paths again and again: 7.9 million values for 434,000 reads | At most 256 values a second in each class, from three operators each (`ab86075c`) |
| A cancellation went to 20 operators at every poll | It goes with the next wants, or after 100 ms |
| A full flow refused a value that existed, and kept copies that waited for operators | Those give way first (`31716321`) |

A gateway also kept sending the votes that it had once collected for a value, though a path had come to exist. It now seeks the path again (`8fb16f8b`). We guessed that this had made `after_a_stall_old_values_go_by_their_paths_again…` fail, but [the test was wrong](checks-changed-for-faster-nodes.md#changed-after-they-failed).

**Reads that wait for operators are still costly,** since each comes to three gateways. With 1,000 of them a second on top of the national load, the slowest 1% of old values took 1.9 s on `1fb588e6` and 4.6 s on `7090818d`.
The benchmark shared the gateway's four cores and filled them, and only in the first run did its readers share windows. It has not run with cores to spare.

## Copies

In that `national`, on `50d036e6`, old values took 2.0 s against a limit of 1. All the slow ones were due from 201 to 219 s, while the flood went by votes, and all were read by the six load machines that know gateways 3, 4 and 5. The other six had 0.47 s.
The host took 25 to 57% of gateway 5. The Rust client always went on to the next gateway in its list, so all those copies came to gateway 3, whose own reads then were late too. Each copy collected its own votes.

Now copies go to the others in any order (`ba51c7e4`), and a flood's copy seeks no votes until its head start has ended (`7090818d`). That run had no way to leave calls unread at all.

A second `national`, on `b4229b0e`, had all three changes and slower hosts, and missed. Key nodes were 88% busy in the flood and gateways were full, so it shows no change's gain. Each gate stayed near its threshold, nobody was turned away, and an old value's median stayed under 2.3 s.
Its slowest old values, at 66 s, had probably been passed over: up to 25,000 were at one gateway. By reading, a first call that a copy has beaten counts as a reader who left. That is not cured.

Across regions a quarter to two fifths of all asks were for copies, so a head start now counts a round trip too (`73952eac`). And a gateway sent one transaction in a round trip, which by reading made fundings wait for a minute (`debb2afc`).

## Not done

The gateway and the key node still have about 11,000 lines, against a goal of 9,500. Only the gate's turns for replies could go without losing a behaviour that a test holds.
