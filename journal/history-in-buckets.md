# Years of paydays on a bounded disk

2027-01-10. [The docs](../docs/store.md#history-in-a-bucket) describe the result.

## The problem

A payment leaves 27 values of about 370 bytes. So 15 million workers, paid 26 times, add 4 TB to each operator's disk in a year, and employers must keep their records for four to six.
Memory, restarts and look-ups did not grow with history: `soak` took 492 MB at 0.4 million values and 536 MB at 4.2, and a look-up took 8 µs at 134 million.
Two things did. A newcomer copied the past oldest first, so the sums that the next payday needs came last, after three days for each national year (computed). And one pack that nobody could repair discarded all later ones.

## What stays where

| Option (computed, national) | One operator's disk | All 20, each year | Verdict |
|---|---|---|---|
| Everything on the disk | 4 TB more each year | 78 TB | Stays the default |
| **A window, and the rest in the operator's own bucket** | The window, and the index | 78 TB, in buckets | Built |
| Each month in only ten buckets | The same | 39 TB | Every change of seats must reassign months. |
| Erasure coding, 8 of 20 | The same | 10 TB | Every change of seats needs recoding, and a silent holder costs eight reads. |
| Dropping dead values | 2.4 TB more each year | 48 TB | The ledger does not say which are dead. |

**The index stays on the disk,** though the first plan sent it along. Most look-ups are for a value that does not exist yet, and would each have cost a request for every file of the index. With the index at hand, the store knows whether a value exists without the bucket, so an outage can hold up only work that really uses an old value.
The price is 18 bytes a value, or 0.19 TB for a national year. One entry for each row of a table, and not each value, would cut that tenfold or more. It needs a second index, and was not built.

**The window is in bytes, and not in days.** That bounds the disk whatever the load, and needs no clock.

## Not trusting the bucket

| Option | Verdict |
|---|---|
| The chunks' checksums | Whoever holds one chunk can forge them, and learns the seed that keys the index. |
| A path to the checkpoint's root for every read | The first plan. It costs up to 14 small reads for an operand, and no root covers the bit that marks a rejected input. |
| **AES-GCM on blocks of 8 KB, under a key drawn for each upload** | 0.2% more bytes, and one small file on the disk for each segment. The bucket becomes a disk that is right or fails, so the code that reads packs is the same for both. |

So a bucket is no backup: a wiped operator copies from peers, and fills a new folder.

`object_store` 0.14.2 is used with its S3 protocol only. Its own HTTP client brings a second TLS stack, `ring` and `fs` change the features of `ring` and `libc`, and 0.14.3 those of `quick-xml`. In their place are 110 lines that lend it our client and hashes, and 25 for a plain folder.
It falls back on an instance's metadata service unless it is given keys, so it always is.

## Keeping salaries

A salary is made once and used every payday, and hires are scattered over all segments.

| Option | Verdict |
|---|---|
| Fetch each operand when it is used | Every payday would depend on the bucket. |
| Write operands again at the head of the log | The eight sums of a payment are operands once, so a third more would go to the bucket and the index. |
| A second database | Each start would check 6 GB, or it needs its own handling of damage. |
| A second chance by the files' times | A newcomer copies old history last, and would keep exactly that. |
| **A log of used pages, and a sparse file of them** | The chunks stay in their places, so nothing else needs to know. Age is counted in blocks. |

A file is thinned when half of it is older than anything else on the disk, so thinning copies no more than it frees. Sums keep their pages for one more period, which is why the window must hold two.

## Nothing waits for the bucket

The coordinator, loaders and serving threads all read the store, and each would have stalled payday with a bucket that hangs. So to the scheduler a moved value looks absent.
A repeat of one is computed again. A job that lacks one gives its slot back and waits in the graph, by the mechanism of a returning operator's operands, while a task asks the bucket and then peers.
Calls start their fetches, give their thread back, and read again: two round trips for any number of values with their paths.

## Newest first

The scheduler's reading of the past must go oldest first, since computing needs operands, and its mark for restarts is one block. Reversing it was dropped for that reason. A separate task copies whole batches straight into packs, and the scheduler then steps over them. Each old block is thus downloaded twice.

A pack that is given up keeps its catalog entry with no values, so the index needs no change. The ledger is still read again from its start, which takes long after years.

## A year of paydays

[The docs](../docs/store.md#a-year-of-paydays) have each role's figures. It was one run, at 500 payments a second, on three cores of a machine whose load reached 190.

| Aim | Measured | |
|---|---|---|
| The disk stays within its window of 500 MB, and 1 GB | At most 745 MB, of which the index took 180. The bucket held 3.3 GB. | Met |
| The last payday's waits are within 10% of the first's | 1.92 and 2.06 s at p99. No other payday took over 2.00. | Met |
| So is memory | The ledger's grew by 1%, the operator's by 18%, a key node's by 54% and the gateway's threefold. | Missed |
| The first payslips open in 1 s at p99 | 0.11 s, with the search for the payment. A folder has no delay, and no distant bucket was timed. | Met |
| A new disk votes within 10 s | A payslip that needed its vote opened 1.8 s after the wipe. | Met |

The first figures of memory follow 30 s of work, and the last 18 minutes. So caches that were still filling may explain the miss. That was not shown.

**A wrong guess.** The wiped operator's only peer shared those three cores, and gave under 20,000 values a second. With no pad, computing is quicker than that, so it computed 9.7 million values again, in 336 s.
Its disk then reached 3.3 GB, and its memory 1.2. I had thought that a moved operand could look absent everywhere. But the reading of the past took it for one that waits for best-effort work, and so left every later block half done, with its values loose.
Such an operand now counts as at hand. A test of the scheduler shows that, and the year was not played again.

A smaller run of 8 paydays of 2,000 workers copied all of its 437,000 values in 12.6 s, most of them from the peer's bucket.
