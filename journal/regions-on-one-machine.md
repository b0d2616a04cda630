# Regions on one machine

## The problem

Every figure had come from one LAN, though twenty independent operators will not share one. An independent test with three regions, 80 to 200 ms apart, had payslips of 70 to 151 s at 0.5% loss, and a ledger that stopped at 1%.
Both came from TCP's answer to loss, and BBR held where CUBIC did not. So the benchmark must delay and drop real packets, and our kernel has no netem.

## The options

| Option | Verdict |
|---|---|
| Delay lines in our TCP relays | Loser. Both connections stay on the loopback, so no window ever shrinks, and a handshake takes no time. It would have shown none of those faults. |
| Three namespaces, with the one process of `bench` reaching into each | Loser, not built. Fronts and people would need threads in each namespace, with every task on the right one. A cap for each machine needs to know whose packet it is, and nodes in one namespace share an address. |
| **A spread run, with a namespace for each machine** | Chosen. `spread` already runs each machine's nodes, fronts, faults and shard of the people in a process of its own. Only the links are new, and a run on one machine rehearses the code that runs on many. |

The price is that regions share `spread`'s gaps: `[[replace]]`, `stale` and `freeze` are refused. A whole network also takes 45 more processes.

## The choices within it

- **The distance is measured, whoever makes it.** Each machine bounces datagrams off each other region. The quickest round trip must fit before any node starts, since a busy machine can only lengthen one. So a cluster whose links were forgotten fails in a second, and not after an hour of figures from a LAN.
- **CUBIC, by the route.** Our machines default to BBR, which would have hidden the faults. A namespace may not make CUBIC its default, but a route may name it. Beware that a route's choice replaces one that a program made before `connect` or `accept`. One made afterwards stands. That is from reading the kernel's behaviour, and was not tried.
- **Loss and caps begin after set-up,** which is untimed and sends far more than a payday. The delay is always on, so no connection has learnt a LAN's round trip.
- **The benchmark's own records pass at once.** At 240 ms and 0.1% loss CUBIC carries about 2 Mbit/s (computed), and a front's record has tens of megabytes.
- **`tappers` opens the device.** I first wrote it on `tun-rs` and `nix`, which turn on a feature of `libc` and so rebuild every dependency. Namespaces come from `unshare` and `nsenter`, since the system call has no safe wrapper without `nix`. They have no names, so a killed run leaves none behind.
- **One blocking thread reads each device.** Tokio's safe way to watch a descriptor is deprecated.

A test of the scenario's format found that `toml` reads four numbers into an array of three without a word. `round_trip_ms` now counts them.

## What it showed

`payday-far` was scaled down to 60 firms, 1,200 workers in 120 s, 12 slots and a flood of 50 a second, with its links, committees and faults unchanged. Each run had seed 16042 and four cores, in an optimized debug build from before the ledger had witnesses.

| | Links at the nodes' priority (`3eaa5004`) | Links first (`24258822`) |
|---|---|---|
| Round trips, p50, for 90, 145 and 240 ms | 187, 251, 358 | 92, 147, 242 |
| The same, p99 | 1,799, 1,860, 2,690 | 97, 152, 247 |
| Loss each way, for 0.1%, by about 25,000 probes a link | 0.10, 0.09, 0.10 | 0.11, 0.09, 0.10 |
| Violations | None | None |
| Payslip p50 / p99, s | 32 / 56 | 28 / 56 |
| Cold payslips, old values and inclusion, p99, s | 103, 11, 37 | 103, 14, 27 |
| Cores kept busy, and the links' part | 3.6, 0.4 | 3.5, 0.5 |

- **The links must not wait for a core.** I had left them at the usual priority, and the probes showed it at once. They now run at the highest, where there is the right to.
- **Every answer was right** across three regions, with two liars, four silent operators and a killed leader.
- **Every limit was missed, and these runs cannot say how much of that is distance.** The cores were full even at a tenth of the load, and the report named the benchmark as a bottleneck. I had guessed that faithful links would shorten the waits. They hardly did.
- A payslip opened about 1 s after its block was final, at the median. So most of its wait was for the ledger. Cold readers alone took over a minute after finality.

`payday-far` has not been run at its full size, nor `[regions]` on real machines.
