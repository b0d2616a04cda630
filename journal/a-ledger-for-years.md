# A ledger for years

**The problem.** A study padded the index to the 68 million slots of a year of paydays for 1.5 million workers. Every start then took 40 s, since it summed all rows.
An empty replica copied 12,761 idle blocks in 8.6 s, one sync each, so a year's 31.5 million would take six hours. An old payslip decoded its whole block, in 16.7 ms. The log, 116 GB a year, was one file, and a restore was a recipe.

## Starting

| Option | Verdict |
|---|---|
| Answer at once, and check the one sum in the background | Lost. For 40 s a damaged index could give wrong answers, which is the bug [`index-gap`](bugs/index-gap.md). |
| Trust a mark that a clean stop leaves | Lost. It helps least after a crash, and rot comes at any time. |
| A sum for each range of 16,384 to 32,768 rows. A read first has its range checked. | Chosen. No row is believed unchecked, and the rest are checked in the background. |

The sums of the ranges add up to the first release's one sum. So its index is cut into ranges at the first start, which takes as long as each of its starts did.

## An empty replica

| Option | Verdict |
|---|---|
| Take the state, vote, and copy history afterward, as the study proposed | Lost. A replica would answer while it lacks blocks, every reader of old blocks would need a third answer, and the log alone could no longer rebuild the index. |
| Vote with only the consensus log, while the chain is copied | Lost. A node must catch up before it votes, and one with the longest log and no state could neither lead nor elect. |
| Copy the log, and build the index from it | Lost for this. It writes each slot as often as it changed. It is what a restore does, which now gives some thousands of blocks one sync. |
| Stream the index's rows in order, and beside them the log's bytes | Chosen. Nothing is decoded, and the result is an ordinary folder. |

None of the losers was built. Each record keeps its offset, so the source's index fits. The copy gets a salt of its own all the same: two logs with one salt may hold different replaced blocks, and a swapped index would then pass.
Each range is checked against its sum, and each record against its checksum. If both sources are damaged, the copy goes block by block as before, which can take each block from either.

**The price** is that the time grows with the log. Mirrors and backups still go block by block, since a stranger must not be able to pin a snapshot.

## Receipts, segments and backups

A block of over 128 KiB is stored in chunks, with a directory of their transactions and of fingerprints of their logs. So an old payslip reads the directory and one chunk. A row in the index for each receipt would have cost a write for each transaction.

Segments are off by default. The first release told people to back up `blocks.log` alone, and such a script would miss every newer block in silence.

A backup is a mirror that stops once it has caught up, so it needs no access to the node's disk, and repeating it fetches only the newer blocks.
