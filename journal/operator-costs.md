# Where an operator's time, disk and memory go

2027-01-05

This continues [overhead](overhead.md). All runs are **emulated**: the pad waits. They shared 32 cores with other work, mostly at load averages of 100 to 300, so they say nothing about waits.
To compare versions in spite of that, different operators of one network ran different binaries, and so did the same work at the same time. Each comparison is of one run.

## The problem

At five times the rate, four-core operators were 85 to 90% busy, and wrote 520 bytes for each handle. The new read path had added 4 to 20% to their processor time.
And in `hostile-tenants` an operator took 703 MB, where the limit is 600.

## Processor time

This is `perf` on one operator for 50 s of `rush-mixed`, sorted by the names of the functions. It was not repeated at five times the rate, where reads are a smaller part.

| | Share |
|---|---|
| Checking the range proof of each input | 28% |
| The rest of the slots' arithmetic, mostly encoding and decoding points | 15% |
| The kernel, mostly switching between threads | 18% |
| The store, nearly all of it reads | 16% |
| The scheduler, and hash tables | 7% |
| Signing votes, hashing, allocating and copying | 8% |
| Everything else | 10% |

**The store's part was the read path's doing.** All 13 key nodes want each handle before it is computed, and each want was a look-up that found nothing. Votes that exist were remembered, and missing ones were not.
Now only the first to want a handle causes a look-up, and the others wait with it. Seven operators with the change used 44.2 s, and seven without it 46.3 s: **5% less**.
Others now rely on that one look-up, so an operator that cannot read its store for a key node stops, as it already did when the scheduler could not.

**The range proof was left.** It is the largest part, but the `bulletproofs` crate has no batches and no precomputed tables, and holds us to a version of the curve library that has AVX-512 only on nightly Rust.
Cutting it takes a verifier of our own. Until then, five times the rate needs more than four cores, or workers on other machines.

## Disk

Counted in the files of one operator's store, with 159,273 handles of payroll. The last two rows are worked out from the formats.

| | Bytes for a handle |
|---|---|
| The ciphertext, of 4.8 limbs on average | 310 |
| Its block, and flags | 15 |
| The store's frame around a value, which repeats the key | 70 |
| The store's index and filter | 50 |
| The manifest's leaf, which proves the handle against its checkpoint | 64 |
| The list of a block's handles, until the store reclaims it after finality | up to 32 |

**Nothing was cut, since nothing is cheap.** Three fifths are points, which do not compress. Keeping values beside their keys would save about 85 bytes, but every compaction would then write every ciphertext again.
A manifest without digests would save 32, and make a proof read thousands of rows. Neither was measured. A real saving needs old intermediate values to be dropped, and the promises say that every handle resolves.

## Memory

I expected a queue without a bound. But `heaptrack` showed that the heap never held more than **272 MB**. The rest had been freed, and the allocator keeps freed memory for a second.
Of all bytes in large allocations, more than half were one buffer: the decompressed receipts of a block. It was meant to be sized from the zstd frame's header, but the ledger sends three frames,
and the first holds only the envelope. So the buffer doubled its way to 33 MB, in every block of the attack.

| `hostile-tenants`, until 110 s | Peak MB, each operator | Processor time |
|---|---|---|
| Before | 680 to 698 | 57 s |
| The buffer sized from all frames (kept) | 533 to 587 | 53 s |
| No buffer: JSON parsed from the stream | 539 to 592 | 60 s |
| In another run, with the old buffer: the allocator as it is | 603 to 727 | 52 s |
| It gives memory back after 0.1 s | 474, 519 | 55 s |
| It gives memory back at once | 392, 406 | 58 s |

These are the honest operators. A whole run of the final code then reported a mean of **596 MB**, so the limit of 600 is only just met.
The allocator's delay can be set only by `unsafe` code or by the environment, so it is left to whoever runs a node.
Every node that follows the ledger shares this buffer, and should gain too. Only operators were measured.
