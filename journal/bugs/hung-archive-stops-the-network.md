# hung-archive-stops-the-network: reads of a hung archive took every thread of the ledger
**State:** fixed

**Found by.** An independent test with faulty disks.

**How it showed.** Even `eth_blockNumber` got no answer, and `/readyz` stayed 200.

**Cause.** Old and new reads share threads, and a read of a file cannot be interrupted.

**Fix.** A file behind a link is read on a thread of its own. After 2 s without a megabyte the read fails, as do all others until that thread returns. So a disk that must spin up fails its first read.

**Test.** `a_node_outlasts_an_archive_that_is_away_at_its_start_and_later_hangs`.
