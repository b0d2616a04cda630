# An operator returns in seconds

2027-01-05. It replaces the part on catching up in [operator.md](operator.md). [The page](../docs/catching-up.md) says how it works now.

## The problem

An operator that had lost its disk read the whole ledger into its graph, and gave no vote until it had copied every ciphertext. Wiped 20 minutes into `payday-quarter`, on two cores, one had copied
3.7 million after five and a half minutes, lacked 4.7 million more, and held 4.9 GB. With six bad operators its vote is the 14th, so nobody was paid meanwhile.

Reading the code showed two more faults. The rule for being ready was written twice, so the simulator tested a copy. And the real one took a full graph for the ledger's head, so after a long history an operator could vote too early.

## The choices

Only the chosen design was built. The others were set aside by reasoning, and have no figures.

| Question | Chosen | Set aside |
|---|---|---|
| Where to start | The seventh highest block that peers call settled. A wrong answer costs only time, which the simulator tests with more liars than the promises allow. | *The ledger alone:* a missing root may be an empty block or unfinished work, and only reading the block tells which. *The finalized block:* the unrecorded work just before it, which needs this operator most, would wait for the whole past. *A mark in the contract:* it would have to know which blocks have covered work. |
| Who holds the past | The same engine. A skipped block's handles are *expected*, as recorded best-effort work already was, and the old adopter copies them. Only a batch that no peer gives becomes nodes. | *A second engine:* two owners of one store and one set of slots. *A plain copy of manifests:* it cannot find unrecorded work, or recompute. *Nodes that the queue holds back:* every order of work would have to know of them. |
| When an operand is missed | When its user enters the graph. | *When a job is made:* a sum over 5,000 old values would find them one round trip at a time. |
| How it is fetched | A call of its own, with bytes and proof together, and its own account at the peer. | *The calls for proofs and ciphertexts:* proofs get 2% of a core, shared with the endorsements that the same operator needs, and one call covers one or two batches. |
| Unfinished best-effort work beneath new covered work | The program names its block, which is read out of turn. | *Waiting for its turn:* a firm that was hired without quota would wait for the whole past. *Taking it on seven votes:* an operand would rest on peers' word. |
| What the disk records | Still one block. A restart skips again. | *The skipped ranges:* each crash could add one. |

Three things turned out to depend on having read everything, and each has a test.

- A row is deleted when its only block is abandoned. But a skipped block may have made the same value, and new work may be using it. So nothing is reclaimed while backfilling.
- The half of the best-effort window that goes in ledger order drains only because nothing older waits. So it does not pass an unread block.
- A best-effort batch on an old disk may have been recorded in a skipped block. Covered work builds on it for free, and the operator would have computed any amount of junk. So those checkpoints are looked up first.

## Figures

`veilpay-lab wipe`, in a release build. Four operators, of which one is silent. The load is 5,625 operations a second, and the pad only waits, on 96 slots.
The machine had 32 cores and was far overloaded by other work, so the times are upper bounds. They are in seconds from the wipe.

| History | Seed | Load average | At the head | Votes on new work | Longest wait for a block's votes, in the next minute | Has all the past | Peak memory, MB |
|---|---|---|---|---|---|---|---|
| 1 million | 1 | 50 | 1.6 | 5.2 | 4.3 | 62 at most | 1,108 |
| 1 million | 2 | 120 to 230 | 1.4 | 6.8 | 9.8 | 43 | 1,168 |
| 1 million | 3 | 30 to 80 | 1.3 | 6.3 | 10.1 | 35 | 1,222 |
| 10 million | 1 | 30 to 70 | 4.7 | 9.9 | 5.9 | 304 | 1,107 |
| 10 million | 3 | 90 to 250 | 1.3 | 6.2 | 9.6 | 346 | 1,357 |

The runs of seed 1 used a first version of the command, whose clock also ran while the old folder, of about 5 GB after ten million, was deleted. Seed 2 at ten million was stopped because the disk was nearly full, and has no figures.
One second of the time to the head is the wait for the silent peer. The peers that were not wiped held 500 to 1,150 MB.

With a committee of twenty, [only the time to the head was seen](a-quarter-of-payday.md#what-remains), and in a long rush that is over a minute. There a start need not wait for silent peers, but work that was recorded during the start is copied from one peer at a time, and each silent one costs 3 s.

## What went wrong

- I expected the old allowance of 4% of a core to do. With two useful peers, a million operations took about 160 s to copy. Now a copier gets about one core from all peers together, whatever the committee's size, and it took 35 to 43 s.
  A large allowance from each was not chosen, since six bad operators would use theirs all day.
- The simulator's new check for a vote before the head failed 23 of 600 seeds, and was itself wrong. A follower that has reached the head can fall below it again for a moment, when it takes final blocks in place of a fork.
- The simulator's operators had been at the head before they had heard from the ledger at all.

## That the tests can fail

| Planted bug | Failing seeds of the simulator, of 100 |
|---|---|
| `operand-unchecked` | 11 |
| `vote-before-head` | 95 |

The test on real processes fails with `operand-unchecked` too: the operator computes on a forgery, and the checkpoint that needs its vote is never recorded.

Without them, seeds 0 to 1,499 and 100,000 to 102,499 passed, and so did 30,000 random histories in which each restart skips to any final block. The audit passed on seed 5301.
