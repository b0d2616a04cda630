# A window that cannot jam, and copies of any size

2027-01-04

This continues [best-effort.md](best-effort.md). An independent review attacked `c5179cf`, and found five faults around work without quota.

## The window

Best-effort programs are computed in a window of 32 MB, which two sources fill: the oldest program, and each contract in turn. They shared one count of bytes, and
the oldest could start only while less than half was used. I had reasoned that a program takes its turn only after the programs that it builds on. But an event names only the
*best-effort* programs beneath it. A program can also wait for covered work, and that for a recorded program which is still on disk. Enough such programs filled half of the window.
With no peer to copy from, the one that they waited for never started.

| Option | Verdict |
|---|---|
| Let a program take its turn only when all its operands are computed | A read for each operand, and a contract's chain would advance one program in each block. Not built. |
| Start what covered work waits for, out of turn | It may rest on any amount of unpaid work, which needs room too. Not built. |
| Notice that nothing runs, and admit one more | A rule for the symptom, and one busy job would hide it. Not built. |
| **A budget for each source** | Kept. |

The argument is short. A program waits only for older ones, whatever lies between. If the half that is filled in ledger order is full, every program before those is started, so the oldest unfinished
one is in memory and can run. If it is not full, the next one starts. The other half plays no part, so nothing that it holds can matter. The price is that turns get 16 MB and never more.

`tests/engine/random.rs` plays random histories with a window of one to eight programs, no peer, reorganizations, restarts and empty disks. Before the change 26 of 1,500 stuck. After it, none of 200,000 did.
The alert `OperatorStalled` watches for a backlog that neither shrinks nor has a job.

## Manifests in pages

A manifest was one reply, of 64 bytes for each handle, so a batch of 516,096 operations could never be copied. A higher limit would not have been enough: a copier asked for the whole manifest again for every 16,384
operations, and a peer gives it 2% of a core. A proof for each handle would be ten times the bytes, and the peer would hash the whole tree for it.

A manifest is now stored and served in pages of 4,096 entries. Each is a whole subtree with its path to the root, so it is checked alone and costs the peer one read. The root and the contracts did not change.
The copier keeps only the number of the page at which it stopped, because a best-effort batch's gaps come in order. Pairs are hashed in sorted order, so the root cannot say which page is which. A search therefore ends when
a peer repeats a page, or gives a second short one.

## Proofs of repeats

A row named the first block that emits its handle, and proofs were sought only there. That block's batch may be unfinished for hours while a later one that repeats the handle is recorded.
An index of every handle would double the keys in the store. Preferring the covered batch would leave the same fault between two batches of one tier. So only repeats are indexed, by the first of their batches to complete.

My first version moved a row's pointer along with its home until it was final, and told the open batch of the move. The random test broke that in one history of 5,000. A pointer that never changes is
less code, and is right by construction: a batch either is in the block that the row names, or knows that it is not.

An operator keeps one other batch for a handle. If that and the first are both unrecorded while a third is recorded, its proof holds only once one of the two is.

## Two faults in reorganizations

- **What was promoted outlived its reason.** A recorded program is copied and not computed, and the engine remembered having dealt with it even when the record was reverted. That memory only saves reading,
  so a reorganization now clears all of it. That alone left a payslip at 61 s when a paid program stood in between: a request's walk ends at work that is urgent already. Work that becomes covered now takes the urgency of what waits for it.
- **A shortcut rested on a newer block.** An operand is never newer than its user, except that a newer block can repeat one that is being copied. A chain now ends where the next link back is of a newer block.

## Patience, in core-seconds

A costly request was put back by `patience` times as long as it would keep *all slots* busy. That was raised from 40 to 1,500 for 96 slots, and the test of a sum, which has one slot, was pinned to 40.
With the shipped value its sum waited 33.5 s and not 4. These are simulated p99 waits in seconds, statements / totals:

| Put back by | `payday-full`, seed 2 (limits 147.3 / 120) | Seed 4 | `rush`, seed 4 | The test |
|---|---|---|---|---|
| 1,500 times the time of all slots | 145.5 / 91.8 | 289.5 / 119.4 | 41.9 / 57.5 | Fails |
| 40 times | **158.8** / 90.1 | 289.8 / 115.7 | 42.6 / 42.3 | Passes |
| Nothing | **159.4** / 89.0 | 289.8 / 116.1 | 42.6 / 42.4 | Not run |
| 80 times its square | **159.3** / 90.2 | 289.8 / 115.7 | 42.6 / 42.4 | Passes |
| 16 s for each core-second (kept) | 145.5 / 91.8 | 289.5 / 118.5 | 42.0 / 47.8 | Passes |

I expected to delete it, and then guessed that only the giant sums mattered. Both were wrong: statements gain from the many middling totals that wait. The fault was the unit. In core-seconds
the whole payday is within a second of what it was on seeds 1 to 6, totals in `rush` come 7 to 10 s sooner on four seeds, and operators of different sizes put a request in the same place.
