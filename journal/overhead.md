# Overhead, and the highest rate of one machine

2027-01-04

**The problem.** Twenty operators at the full 5,625 operations a second share 32 cores with 17 other processes and every
client. That leaves about 200 us for all that an operation costs beside its pad. All runs here are **emulated**: the pad waits.

On `payday-wide`, side by side on a quiet machine, overhead went from 193 to 146 us and an operator's memory from 643 to 345 MB
([baseline.md](baseline.md)). At the full rate it is 122 us. Development runs on a busy machine had suggested 210 and 110.

## The bottleneck, as it moved

**1. Square roots.** Decoding each operand and encoding each result was half of an operator's CPU. Doubles of points can be
encoded with one inversion between them, and every operation is linear. So a payment's amount is halved once, and all that follows
from it is encoded in a batch (`working.rs`). Recent results also stay decoded. The bytes are unchanged.

**2. The kernel.** The allocator asked for huge pages, and compacting memory for them took up to 60% of a node's CPU. It no longer asks.

**3. The store, beyond 800,000 handles.** No scenario that fits one machine is that long: the full rate ends at 702,100. At twice that
rate the operators all but stopped. The profile showed checksums and `read`: a table's Bloom filter had outgrown what the cache
admits, so each look-up read it again. A real payday would have got there in under three minutes.

| CPU for a look-up of a missing / a stored handle (us) | 1 million rows | 4 million | 8 million | Peak MB |
|---|---|---|---|---|
| The library's defaults | 87 / 70 | 263 / 273 | 430 / 425 | 498 |
| Filters and indexes pinned in memory | 2.1 / 9.3 | 6.5 / 15 | 3.7 / 16 | 504 |
| Both in pages, through the cache | 2.4 / 9.8 | 6.5 / 19 | 6.3 / 20 | 502 |
| The same, with a 16 MiB memtable (kept) | 1.9 / 9.5 | 3.0 / 18 | 5.3 / 22 | 421 |

Pinning is a little faster, but its memory grows with history. The test counts the bytes that a look-up reads: 115,036 before, 9,751 now.
The same profile showed the store's first thread spinning while the second compacted. Background CPU for a row was 7.8 us with one
thread, 12.8 with two and 8.3 with three. Three are kept, so that a flush never waits for a compaction.

**4. Too many threads at once.** When a block arrived, 1,920 emulated slots began their arithmetic together, and their number outweighed
their niceness. Now one in sixteen computes at a time. In single runs at the full rate, inclusion p99 went from 1.39 to 1.16 s, and the
slowest payslip from 9.12 to 8.18 s; the first of the two was also being profiled. Slots that burn their pad are not affected.

**5. The machine.** At one and a half times the full rate the cores run out, and transactions are the first to be late.

| `payday-wide`, scaled; payslip p99 / inclusion p99 | 5,625 ops/s | 8,440 | 9,840 | 11,250 |
|---|---|---|---|---|
| Before 3 (`be039fa`), on an AMD EPYC | | never / 13 | never / 7.1 | never / 42 |
| After 3 (`e5b154a`), on the same | | 50 / 13 | 68 / 29 | 96 / 69 |
| Before 3 (`8d844aa`), on an Intel Xeon | 8.16 / 1.4 | | | 253 / 8.5 |
| After 4, on the same | **8.09** / 1.2 | 26 / 9.4 | | |

Single runs. "Never" is not within 45 s of the last due time, which was all that those runs were given. The run of 253 s shared the machine
with builds from about its 100th second on. **The highest rate that held is 7,030 operations a second**, with a p99 of 8.39 s, at `853db28` on the Xeon.

## What is left

At the full rate, the slots' arithmetic is 56% of all CPU, and the key nodes' sealing 9%. The largest part of the first is the range proof of each input.
Proofs could share their generators if they were verified in batches, but a job holds one payslip and so one input, and it would take a
Bulletproofs verifier of our own. It was not built.

## Wrong guesses

- That a rate which holds for two minutes holds. The worst flaw lay 100,000 handles beyond the longest scenario.
- That 4 would lift the highest rate. At 8,440 operations a second the machine was still 96% busy, and still missed.
- The first test of 3 passed without the fix. It compacted everything into the last level, where the defaults do use pages.
