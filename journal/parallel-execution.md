# Ten paydays at once on the bundled ledger

**The problem.** A national payday peaks at 6,000 payments a second. One thread executed, at 285 to 386 us a payment, so three replicas stopped at 2,150 on six busy cores.
Behind that stood two constants: 2 billion gas allowed 4,700 first payments a block, and 32 MiB allowed 6,000.

## The options

A study tried each by itself on one node, with later payments at equal firms. Each figure is one run on a busy machine, and repeats differed by a tenth.

| | Payments a second | Chosen? |
|---|---|---|
| As released | 2,610 and 2,710 | |
| Waves on 2 and on 4 threads, with blocks four times as large | 4,570 and 7,170 | Yes |
| Filling the next block while this one is replicated | 2,980 | Yes |
| One table that skips the 15 layers of recent state | 2,850 | No: within the noise |
| Link-time optimization, and a cache for keccak | 2,680 | No |
| A mirror serves all 36 followers | 2,960 | Yes, but for the traffic: 2.7 KB a payment for each mirror, in place of 75 KB for all followers |
| An Executor with fast paths in assembly | 3 to 6% less gas | No: it would take a new network |
| `grevm` or `pevm` | | No: one is not on crates.io and needs an older `revm`, and the other is an empty placeholder there |

**Tips undid the first prototype:** 7,940 fell to 2,280, since every tip wrote the beneficiary. The block now adds them, unless the transaction has looked at that account.
`BLOCK_GAS` was hashed into block 0, so block 0 keeps the old limit. A large block is stored in chunks, which threads compress side by side, and its two roots are hashed a branch to a thread. Neither was measured by itself.

`waves_of_conflicting_transactions_give_exactly_what_running_them_one_by_one_does` compares waves with a serial run.

## What it reached

`veilpay-ledger-bench --flat-out`: three replicas, 36 followers, tips on, first payments at uneven firms, a new seed each time, all on one quiet machine with 32 AMD EPYC cores. Old and new ran alternately.

| | Payments a second | Leader's CPU for a payment | Peak memory | Longest gap between blocks |
|---|---|---|---|---|
| Before (f5ecf810), 36,000 payments | 2,591, 2,635, 2,512 | 582 to 702 us | 1.8 to 1.9 GB | 1.1 s |
| Waves, chunks and parallel roots, 240,000 payments | 12,325, 13,201, 12,744 | 736 to 807 us | 5.8 to 6.2 GB | 1.4 to 1.8 s |

The 96 MiB of a block hold about 17,000 payments, and its gas 14,000 once the reserve for small senders is left. So flat out is within a tenth of the block's limits, and no longer bound by the processor:
execution kept 5 to 7 of the 32 cores busy. As many went into sending 75 KB a payment to the followers.

## What an independent review found

- **A discarded run was free.** A sender could spin for 100 ms on the wave's state, and return at once after another's write. Only the second run was charged. Both are now.
- Charging alone would not have helped. With few senders, each was in every wave whatever it owed, so one with runs of 140 ms left every other seven transactions a second. A sender whose runs are long now joins only waves that such a sender begins.
  Keeping out everyone who is ahead of the wave's first sender was the other option. It was not built, since large honest firms are always ahead, and would have run one after another.
- The test of senders who burn whole blocks had two of them, who no longer filled one. It now has eight.

**What is left.** Firms with one sponsor conflict, as does all best-effort work, and together get one thread's speed. One sender's transactions never run side by side.
