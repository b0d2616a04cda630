# Damaging the ledger's files at random

`testing/powercut/damage.py` stops a node under load, damages its files, starts it, and compares every final block, every receipt, and six slots of every early transaction with what it gave before.
The damage is a zeroed page, a flipped bit, a lost or zeroed tail, or a lost file. Runs with one file a round covered `blocks.log`, `blocks.end`, `raft/state`, the entries in `raft/`, and the index's
journal, lock, version, manifests and tables. A seed fixes the choices, but not the timing, so it does not fix the files' contents either.

In 460 rounds on a lone node and 470 on replicas, no node lacked final data in silence, and none answered wrongly. These are all the runs that were made after the fixes.

| Nodes | Seed | Files a round | Rounds | Went on | Rebuilt its index | Reported a damaged old block | Refused, and said what to do | Crashed once, and then rebuilt |
|---|---|---|---|---|---|---|---|---|
| 1 | 1 | 1 | 150 | 23 | 75 | 12 | 37 | 3 |
| 1 | 11 | 2 | 150 | 3 | 69 | 2 | 76 | |
| 1 | 21 | 1 (`--tables 4`) | 100 | 17 | 54 | 10 | 19 | |
| 1 | 31 | 1 | 60 | 11 | 36 | 2 | 11 | |
| 3 | 3 | 1 | 150 | 56 | 81 | 7 | 5 | 1 |
| 3 | 13 | 2 | 170 | 21 | 112 | 10 | 27 | |
| 3 | 23 | 1 | 150 | 51 | 76 | 16 | 7 | |

The four crashes were assertions of the database, on a damaged journal. Such a panic is now caught where the build allows it, and seeds 13, 21, 23 and 31 ran with that change.
The code from before the fixes failed in the third round of seed 1: it stopped at every start, and did not say what to do.

Power cuts were also run again, with seed 1, and all held: 44 rounds on a lone node, 27 on replicas, 20 of `first-start`, and 13 of `old-copy`.

All of this used debug builds, on chains of some megabytes whose index had one journal. A release build aborts at a panic, and so rebuilds only at its next start.

## The review of the judge

An independent review gave the script a node that accepts the loss of its log's end in silence, and the code from before the fixes. It failed the first in round 6, and the second in round 1.

It found the judge too lenient in three ways, and closed them. Damage to any file excused a refusal or an error, and now only damage to `blocks.log` or `blocks.end` does. A node that refuses must leave its log
as it was. And one error for an old block ended the comparison of the newest ones. With that judge, 80 rounds on a lone node (seed 41) and 80 on replicas (seed 43) held.

The script replaced the play `flip` of `powercut.py`. It makes the same flips and runs the same audit, and `flip` allowed any exit and any error, so the judge is stricter. But its load is lighter once
the first tables exist, so it seldom meets an index with several journals; `schedules.py index-gap-copy` and `index-gap-cut` do.

The script harms one replica at a time. Harming several found [a fork](bugs/lost-raft-files.md).

## Faults at the moment of a sync

A later review preloaded a library that, at random syncs and deletions of files, killed the node, held it for up to 1.5 s, or failed the sync as a full disk does. Transactions and reorganizations went on throughout.

- **Three replicas, 128 rounds.** Any of them could be struck in that way, and links were cut or made one-way. One replica a round also suffered up to four of these in a row: it was wiped, rewound in whole or in part,
  given another replica's old folder, or lost its index, some of its entries or the end of its block log. Replicas died and were started again 1,054 times.
- **A lone node, 98 rounds.** It also lost its index, or met a limit on the size of files. It was killed 103 times.

No final block that the witness had seen changed, the state agreed with the logs at the end, and every node became ready again. None exited, but for a replica whose sync had been made to fail.
These were debug builds on short chains. The script is not in the project.
