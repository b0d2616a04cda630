# The ledger's memory over a whole payday

2027-01-08

**The problem.** `payday-full` allows a node 4 GB, set-up included. After `payday-quarter` on 39 machines, the lone ledger node had peaked at 2.0 GB in one run and 2.3 in the other.
Its samples showed two causes:

- It grew from 0.9 to 1.7 GB in half an hour, steadily. That is about what its index writes in that time, and the index had a cache of 1 GiB.
- It reached 2.2 GB within a minute of set-up, at about 6,800 hires a second, and then fell to 1.3. The newest 15 blocks are in memory in several forms, so this part goes with the size of a block.

A whole payday would have added the two, since its set-up alone fills the cache. Its three load machines would also have hired half as fast again, and a replica holds up to 32 more blocks in Raft's log.

| Change | Why |
|---|---|
| The index's cache has 128 MiB | Keys are hashes, and a worker's slots are read once for each payday. The system caches the same files, and gives that memory back. |
| Old blocks that were read whole are cached up to 128 MiB, and not 512 | The bound counts transactions and receipts, and a block takes about three times that. Nothing expires, so an operator that is late in set-up leaves the largest blocks there for hours. |
| The benchmark hires at most 6,000 workers a second | In the quarter, operators with two cores were 80 to 100% busy at 6,800. More would only have made larger blocks, and a backlog. |

## What the caches gain

`veilpay-ledger-bench --nodes 1 --followers 1 --rate 800 --seconds 470 --seed 7`, which is a quarter of a payday. Both versions ran at once on a busy machine, once each.

| | When paying begins | Two minutes later | At the end | Processor time for a payment |
|---|---|---|---|---|
| Before (`793fc71d`) | 1.22 GB | 1.57 GB | 2.20 GB | 736 us |
| With the smaller caches | 1.01 GB | 1.03 GB | 1.17 GB | 738 us |

The two caches were not measured apart. No follower was meant to be late, so the gain should be the index's. A disk that the system cannot cache was not tried.

## What remains

With the smaller caches, 1.5 million workers were hired and paid on one node that had too few cores, so that its pool stayed nearly full. It peaked at **3.8 GB** while it hired flat out, and stayed between 2.5 and 3.1 GB
while the pay was behind. So memory no longer grows with history, but a flood of transactions can still take a node near the limit.
The pace of set-up only avoids that. The pool holds each transaction twice, as bytes and decoded, and the newest blocks are held both plain and compressed. Those are next, if it matters.

The paced set-up has not been run at full size.

## At a national peak

`make bench-ledger` peaked at 6,234 MB while it hired 1.8 million workers, against a limit of 6,000. `e4225187` holds a transaction's input once, and at most 24 of Raft's entries in place of 32.
Timed in turn, three times each, with `--flat-out --seconds 70`:

| | Peak MB | While paying | Payments a second |
|---|---|---|---|
| Before | 4,244 to 4,355 | 4,130 to 4,257 | 10,326 to 10,640 |
| After | 4,188 to 4,341 | 3,958 to 4,175 | 10,105 to 10,421 |

So the peak shows no gain, and the miss stands. The other 2 GB come only with long hiring. The suspect is the 32 blocks by which the index may lag, which have no bound in bytes.

Beside ethrex, with `--flat-out --followers 0 --seconds 10` on 16 shared cores, one bundled node made 8,687 payments a second. ethrex was still paying when I stopped it after 340 s, set-up included, so it has no figure.
