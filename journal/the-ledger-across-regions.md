# The ledger across regions

10 January 2027.

## The problem

A payslip waits for its block, and six more. In `national-far` the regions are 90, 145 and 240 ms apart, and a block has 2.5 MB, or 8 in the peak. Each step below took several round trips where one would do.
Reading the code before [the first run](national-across-regions.md) found the first two. A small run on one machine, in which one region saw blocks 2 s late, found the third.

| Fault | Cure |
|---|---|
| A submission goes to the leader, and on to a second replica: 90 to 385 ms. An account sent one transaction in that time, and a large firm has ten a second. | A firm's transactions leave without waiting for each other. At most 32 are in the pool, as before. |
| A mirror passed on 16 calls at a time for one address, and a replica 64 in all. That is 40 and 160 a second. | 64 and 256. |
| A mirror or a node that had once left its `#first` endpoint never went back. Mirrors start beside the replicas, so all of them left at once. | They try it aside, every 1 and 3 s, and go back once it is in touch. No call waits for the trial. |
| A replica asked its leader for the head, waited to have it, and paused 200 ms. Two such rounds exceed the second after which a mirror leaves. | It asks every 200 ms, with up to five under way. |
| A block's 128 parts went over 32 connections, so in four round trips. | A new block's parts all leave at once. Catching up keeps 32. |
| A mirror left a late replica for a distant one, to which it has one connection. It then fell behind for as long as the load lasted. | It stays while blocks still come, unless the replica is 5 s late. |

Only the fifth was measured by itself.

## How many parts at once

Three replicas and their mirrors ran in the benchmark's namespaces, with 0.1% loss, on four cores. The leader was 90 and 240 ms from the others. One transaction a second logged noise. Each cell is one run of 19 s, on a busy machine: how much later than an empty block the median block showed at the leader / at the far replica, in seconds.

| Parts, connections | 2.5 MB, CUBIC, packets of 1,500 bytes | 7 MB | 2.5 MB, BBR, packets of 60,000 | 7 MB |
|---|---|---|---|---|
| 128, 32, as before | 0.41 / 1.47 | 0.78 / 3.8 and growing | 0.22 / 0.93 | 0.43 / 1.83 |
| 32, 32 | 0.41 / 0.87 | 0.70 / 5.7 and growing | | |
| **128, 128** | **0.24 / 0.62** | **0.52 / 1.50** | **0.06 / 0.36** | **0.18 / 0.73** |

An empty block reaches the far replica 0.28 s after the leader has it. I had expected fewer, larger parts to do as well as more connections. But under loss it is the sum of the windows that carries a block.

The price is that a block takes 128 shares of a congested link. Where a link carries under 0.8 MB a second, a first block of 4 MB wastes 5 s before parts go in turn.

In all those runs the far mirror was marked stale for up to all of the time, since it left its replica. With every cure, no mirror was stale in one run of each size, and each was within 0.05 s of its replica. But there the leader was only 145 ms from the farthest.

## What is left

- A mirror has one connection to its source, so it must be near a replica.
- The leader is whichever wins the election. In the worst region it adds about 55 ms to each commit, and 150 to a distant submission.
- The far replica hears of a commit up to a round trip late, probably since calls to it go one after another.
