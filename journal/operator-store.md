# The store: loose values and packs

2027-01-08. [The docs](../docs/store.md) describe the result.

## The problem

In b170554 every value was a row in `fjall`, and every manifest a table beside it. A study of that release measured, in single runs on a busy machine:

| | b170554 | Needed at ten times payday |
|---|---|---|
| Rows a second, the store alone, at 9 million rows | 132,000 | 150,000, and nine reads for each payment |
| CPU for an operation | 21 us, of which 10 on the serial thread | That thread has 6.7 us for everything |
| Bytes written and kept for a handle | 986 and 502 | A year is 10.5 billion handles |
| The check at each start | 5.5 us a row | 16 hours after a year |
| One damaged page | Costs the whole store | |
| A proof | Hashes the whole manifest | 150,000 leaves for one old payslip |

## What past bugs demand

| Bug | Demand | Now |
|---|---|---|
| [store-holes](bugs/store-holes.md) | Lost data is never taken for data that never was. | Every page of the index and every chunk has a checksum that is salted with its place. A miss counts only if the index covers every pack. The tables name how many packs they rely on. |
| [unreadable-row-exits-0](bugs/unreadable-row-exits-0.md) | No caller can stop an operator by asking for a damaged value, and no stream waits for ever. | The read waits for the repair, and the repair for at most a minute. |
| [foreign-folder](bugs/foreign-folder.md) | Another network's folder is refused, and kept. | Both the tables and the catalog name the network. |
| [full-disk](bugs/full-disk.md) | A shortage costs no data. | Only a wrong checksum, a missing file or a short one drops anything. |
| [proofs-starve](bugs/proofs-starve.md), [third-batch-proof](bugs/third-batch-proof.md) | A handle that many batches list is proved by one that is recorded. | The index has an entry for each batch. That replaced three tables of repeats. |
| [slow-copy](bugs/slow-copy.md), [liar-sets-pace](bugs/liar-sets-pace.md) | A liar neither spoils nor paces a copy. | A repair uses the same search as catching up. |
| [restore-replays-checkpoints](bugs/restore-replays-checkpoints.md) | A batch of a lost chain is not taken for the new one's. | A pack has its block's hash. |

## Options

| | Written, and kept, for a handle | Why not |
|---|---|---|
| Keep `fjall`, and look values up ahead on another thread (measured in the study) | 986, 502 | It doubled the ceiling, to 55,800 a second. The check and the repair stay whole-store. |
| Give each result its place in a log beforehand (the study's prototype) | 247, 247, since it dropped the bytes that nobody was granted | It had no reorganizations. A place is known only once the fork is, and best-effort work fills its places over days. Bytes may not be dropped yet, which makes it about 360. |
| One log in the order of completion, and manifests of pointers (estimated) | 380, 380 | A path needs 8 to 16 scattered reads. A damaged page does not say whose values it held, and no peer has the same page. |
| **A short log, and then one pack for each batch** | Up to twice 370, and 370 | Chosen. |

The second write is sequential, and 55 MB a second at the peak. It buys packs whose content is the same at every operator, and in the ledger's order: a worker's eight sums lie in one or two chunks,
a repair is the copying that existed already, and reorganizations never touch anything permanent.

- **No digest is stored.** They would be 32 of 400 bytes. A chunk of 16 values is read whole for its checksum anyway, so the tree is stored only above the chunks: 4 bytes a handle.
- **The index has no filters.** Ten bits for each of 10 billion handles would be 13 GB of memory. So a miss reads a page of every run, and the scheduler must not look up new results.
  Runs are ordered hash tables, so they need no fence pointers either. Keys are hashed with a secret seed, since a contract can search for handles with any prefix.
- **The tables stay in `fjall`,** with their checksum. They now hold only what waits, so their check does not grow with history. The migration needs the library anyway.
- **A reader waits for a repair.** Returning an error would have given each of five callers its own retry.
- **Loose values are dropped by their block.** One whose block is neither on the chain nor waiting to be packed is left over. That replaced the list of each undecided block's handles, 32 bytes written for every operation.

## A lost segment

An independent review found that an operator whose newest segment was lost repaired about 6 packs a second, and did not vote meanwhile. Each repair waited 100 ms for a poll, and as long again for each peer that was down.
It now begins at once, pauses only after a round of all peers, and first asks the peer that was quick last time. On a busy machine, 396 small packs took 11 ms each with one peer of three down.
Cutting the catalog back might be quicker still, but the store would then claim fewer blocks, which its test of damage forbids. Repairs still go one at a time, so tens of thousands take minutes.

## Copying a whole history

A wiped operator asked for each page's values in the order of a hash table, so its peer searched the index and read a chunk for every one. Since `6b5d79a5` it asks in the pack's order.
One run each of `veilpay-lab wipe --operations 2500000`, on a busy machine and from a warm cache:

| | Peers' time to give one value | Complete after | Longest wait for a vote | Peak memory |
|---|---|---|---|---|
| Before | 10.5 us | 111 s | 8.0 s | 589 MB |
| After | 2.2 us | 101 s | 9.9 s | 603 MB |

Manifests cost the peers 1 us more. At that pace the 32 million values of an hour and a half of payday would take 21 minutes, which has not been tried.

## Tests that were replaced

The store's unit tests about rows have counterparts on packs, and one more damages every file in four ways. The campaign on real processes now draws from the new kinds of file.
Its tables are now too small to be flushed, so damage to flushed ones is left to the unit tests, and to the case with 24 MB of waiting programs. An independent review found the rest as strict.
The test of a lone operator with a damaged page demanded that it compute everything again. It now demands all but the packs before the damage, and also asks for an eighth of all values.

## What is left

- While a large run of the index is made again, look-ups that miss wait, for minutes after a year. A long merge also holds up the small ones, since one thread does all.
- The catalog has no second copy. Damage early in it costs all later packs.
- A repair reads the batch's block from the ledger, to learn which values are inputs. On a ledger that has pruned it, the repair waits for ever.
- Power cuts are tested by cutting files short at each step of a sync, and not yet with `make powercut`'s lost writes.
- Bytes that nobody was granted are still kept.
