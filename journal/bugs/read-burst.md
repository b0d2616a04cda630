# read-burst: honest reads on a busy machine cost gigabytes, which were never given back
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the bundled ledger.

**How it showed.** 288 connections that read old blocks took a ledger node on three cores to 549 threads and 5.9 GB.

**Cause.** Work ran on the runtime's pool, which starts a thread whenever none is idle yet. The allocator keeps about 10 MB for each.

**Fix.** Each of the ledger's lanes has a fixed number of threads of its own (`Threads` in `crates/node`), as many as cores and at most eight. The runtime's pool is left to the producer and the disk.
Operators and key nodes served their callers in the same way, and use `Threads` too.

**Cost.** On a large machine the ledger has 8 threads for reads where it had 64, 4 for long calls where it had 16, and 8 for network IO where it had every core. The cost in speed is unmeasured.

**Test.** The form "a burst of reads" in `apps/cli/tests/caller_memory.rs`, which counts the process's threads. The first case, `schedules.py read-burst`, run again: 578 MB and 44 threads after the burst, and 201 MB and 24 threads 30 s later.
The run in which a replica reached 4.3 GB, `failures-at-peak`, was played again on a release build, at load averages of 200 to 640. No replica passed 417 MB or 53 threads.
The machine was too busy for the run to finish: it was stopped after 320 s, with 170,000 of its 297,000 operations final and the times of all its faults past.
At 9cc0b87 it ran to its end on 22 cores, with no violation. No replica passed 510 MB or 49 threads under the load, and one reached 725 MB while the checker fetched the whole ledger.

**Attack.** An independent review read the pools and the lanes, also for callers who hang up, and ran the form again on one, two and 32 cores. It found nothing.

**Commits.** 13744db.
