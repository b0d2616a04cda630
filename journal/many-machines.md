# Payday on many machines

2027-01-04

**The problem.** The pad alone needs 58 cores of each operator, so one machine can only emulate payday. Emulation hides
three things: whether an operator can keep a dozen machines busy, what distance costs, and what a power cut does.

The machines were virtual, with AMD EPYC processors that differ by up to a factor of two, and their traffic went
through tunnels that use their own cores. CPU "from outside" is the hypervisor's reading. Every row is one run.

## 1. Can one coordinator feed 96 cores?

One operator with `scenarios/saturate.toml`, real pad, eight-core workers over NATS, in windows of a minute.

| Workers | 1 | 2 | 4 | 12 |
|---|---|---|---|---|
| Share of their cores in the pad (`7f45c32`) | 98.9% | 99.0% | 98.7% | 97.9% |
| Operations a second | 545 | 1,110 | 2,558 | 7,318 |
| CPU from outside | 100% | 100% | 100% | 99% |
| Share in an earlier run (`152c965`, report lost) | 98.9% | 98.8% | 98.6% | 98.7% |

Operations a second do not scale exactly, because requested work goes first and is dearer than the additions that
follow. My first window for twelve read 74%: the work ran out inside it, so it was measured again in a run of its own.

I expected the round trip to cost several percent. It does not, because a job is a run of dependent operations, and a
quarter more jobs are out than there are slots. No other way of feeding workers was built.

## 2. Distance, and a reorganization at full rate

`payday-slice`, **emulated** (the pad waits), each node on its own machine, 41 in all, 50 ms between any two.

| Commit | Payslip p50 / p99 / max | Totals p99 | Inclusion p99 | Drain | Violations |
|---|---|---|---|---|---|
| `bf86586` (neither it nor its report was kept) | 7.78 / 9.07 / 11.38 | 10.32 | 1.66 | 16.2 | 0 |
| `7ec6951` | 7.79 / 9.76 / 12.29 | 9.83 | 1.65 | 15.6 | 0 |
| `1087b6a`, after the change below, and on a new seed | 7.75 / 8.28 / 9.09 | 13.35 | 1.72 | 16.3 | 0 |

The first two pass, but 9.76 is too near 10. By due time, the p99 was 8.1 to 8.4 s in every ten seconds but two: 12.3 and 9.7,
on either side of the reorganization. So distance costs about a tenth of a second, and the whole tail was that one event.

I suspected the key nodes, which seal 12,000 answers again. But the order to reorganize took the **ledger** 1.7 s, and
2.4 s in the next run. It ran all six blocks again on the thread that seals them, missed its ticks, and so put off
finality for everyone. A real chain's fork is built elsewhere, and the scenario says "at once". Now a replayed block
is moved onto its new parent without being run, unless it read a block's hash (`be039fa`), and the order takes 0.2 to 0.8 s.
Every follower still reverts and reads six blocks. This removed a flaw of the stand-in ledger and made no node faster.
A `shuffle` must run its transactions, and at this rate would still stop the clock for two seconds.

## 3. Faults at the peak

The same, with more faults on top of the scenario's own. Votes and shares were not recorded in these runs, since their
records would have gone with the machines; answers, checkpoints and the ledger were checked. **None had a violation.**
Cells are the worst payslip p99 of any ten seconds, by due time.

| Due, s | Fault | `f5822cb` (report lost) | `7ec6951` | `1087b6a` |
|---|---|---|---|---|
| 0 to 50 | Six bad operators, as always | 8.3 | 8.2 | 8.2 |
| 50 to 80 | Power cut for 8 s: the ledger, an operator, a key node | 25.2 | 16.9 | 17.4 |
| 80 to 100 | Seven honest operators partitioned for 20 s | 30 | 27.8 | 27.7 |
| 100 to 190 | An honest operator's and a key node's machines destroyed, and replaced after 45 and 86 s | 75 | 70.5 | 74.0 |
| From 190 | Repaired | 11.0 | 8.3 | 8.3 |
| All | | 74.7 | 31.5 | 73.6 |

The long waits are the price of a seventh missing operator. The new one was ready 11 s after it started, by copying what was
recorded. But with 13 honest operators next to nothing is recorded, so it had to compute the whole outage itself, while
everyone waited for its vote. That took another 35 s.

In the middle run many payslips opened during the outage. I first blamed lagging key nodes for the other two. More likely the
equivocator happened to tell the truth to the right peers in that one, and was the 14th vote. I have not confirmed it.
One attempt to reproduce an outage on one machine starved it, and showed only a p99 of 199 s with no violation.

The way to shorten this is to let a returning operator copy what 7 others agree on, since one of them is honest. It was not
built: such a vote would be no independent check, and the pad rule forbids sharing work that is not yet accepted.

## 4. The real thing

`payday-slice` as written, on `bd507c3`: 209 machines and 1,528 cores, with 12 workers for each honest operator. The six
bad ones had four cores and only held their slots. No delay was added. All 4.9 million votes and 4.7 million shares were
recorded and checked. At 125 s the median machine was 96% busy, seen from outside.

| | Payslip p99 | Small firms | Totals p99 | Chain max | Inclusion p99 | Drain | Violations |
|---|---|---|---|---|---|---|---|
| Limit | 10 | 10 | 20 | 20 | 2 | 60 | 0 |
| Measured | **8.14** | 8.13 | 8.22 | 7.64 | 1.19 | 15.4 | 0 |

The slowest of 62,500 payslips took 8.30 s. The backlog reached 75,000 operations, and
no payslip noticed: their work went first. The reorganization shows only in a few advances.

This is one run on one seed, because it costs some 400 core-hours. Five minutes also hide the long overlaps of large
firms: the whole two hours, [simulated](scheduling.md), give a p99 of 9.7 s.

## 5. History

Forty million operations ran at 93% of their first speed at the end ([figures](early-figures/first-design.md#forty-million-operations)).
One commit earlier they would not have: beyond 800,000 handles, each look-up in the operator's store read a whole filter again
([overhead.md](overhead.md)). The runs before `bd507c3` had that flaw, and did not show it.

## What would break first at ten times the load

These are estimates from the costs above, not runs.

1. **The ledger's one thread**, at about three times. Six blocks took it 1.7 s, so it is already over a quarter busy. Its
   gas limit is 7.7 times the average load. It would need parallel execution; firms share no state but the access list's contract.
2. **The ledger's network.** Every one of 36 nodes reads every receipt from it, at 148 bytes an operation: 30 MB/s now, and 300 then. Key nodes and gateways need only the
   requests, and parties can run their own mirrors.
3. **An operator's coordinator.** One thread keeps the graph and one store takes every ciphertext. Unpadded, they did
   30,000 to 40,000 operations a second, and 56,000 would be needed. Tenants share little, so both could be split by tenant.
4. **Key nodes** would need 7 cores each, which is no problem. Their limit on reading old requests again, 4,000 handles a
   second, would have to rise, or one that restarts would never gain on its backlog.
