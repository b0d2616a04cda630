# long-searches: one connection's searches kept every other caller's waiting past its time-out
**State:** fixed

**Found by.** An independent review of the fix of [caller-memory](caller-memory.md).

**How it showed.** An independent review put 2.5 GB of empty logs on a real ledger node, and sent one batch of searches through all of them. A search of the first block, from another address, then waited for 17 s on a busy machine.
The SDK gives up after 10 s, and the Rust client after 15 s. The pages list payslips by such searches. This broke promise L16.

**Cause.** Addresses took turns, but one address could have every thread, and work that has begun is not interrupted. Long calls had the same fault, by reading: an estimate of gas can make a dozen runs of 500 ms.

**Fix.** Searches and long calls each have one thread more than an address may take.

**Cost.** Two more threads, which add 1 GiB to [the most that callers can make the ledger hold](../../docs/ledger.md#memory).
Someone with a second address can still take that thread, and a caller at the stranger's own address [still waits behind it](same-address-flood.md).

**Test.** `a_caller_whose_long_work_never_ends_leaves_a_thread_for_others`, in `devnet/ledger/src/lanes.rs`, failed before and passes. The first case, run again on a debug build: the search took 25 ms.

**Attack.** An independent review found no way for one address to take the last thread, by reading: a turn is held by the work itself, so hanging up frees none, and batches, WebSockets and subscriptions all pass the same gate. It ran the test.
Its floods of searches on a real node showed [uncharged-searches](uncharged-searches.md).

A second independent review attacked the waiting time on a real node, with searches through 9 million logs that took about 3 s each. It timed another address's search of one block for 4 s in each case. The fix held.

| Longest wait, ms | Release build before | Debug build after |
|---|---|---|
| No attack | 12 | 13 |
| One batch of 1,000 searches | 2,354 | 39 |
| And 40 more connections | 1,453 | 37 |
| And 10 WebSockets, with subscriptions and batches | 1,204 | 33 |
| 50 searches a second, each hung up after 100 ms | 1,456 | 32 |
| Batches from two addresses, which the fix does not cover | 2,944 | 3,236 |

Long calls were not attacked in this way.

**Commits.** 1a4f05f.
