# start-needs-a-fresh-archive: a ledger that stopped just after a new segment began did not start without its archive
**State:** fixed

**Found by.** An independent test of the operators' tools, by reading. It was then shown on the real program.

**How it showed.** The node was stopped two blocks into a new file, the file before was archived, and that disk was away. The start failed with "No such file or directory". With the disk back it started, and nothing was lost.

**Cause.** A start replays the blocks that the index lacks. The manual let every file but the last move at once, so those blocks could be on the absent disk and nowhere else.

**Fix.** No start can do without them, so the manual now has a file moved only once the index has passed it. If it was moved sooner, the error names it. A hard link to the file before the last would also keep those blocks, but it would keep a whole segment on the disk that the archive is to relieve.

**Test.** `side_disks::a_start_names_an_archive_that_has_its_newest_blocks_and_loses_nothing`.
