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
