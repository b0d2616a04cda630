# The bundled ledger is final only with witnesses

## The problem

Nothing inside a folder tells an old copy from a ledger that was only stopped. By 45467612, five guards each caught a part of that: a note outside the folder, a file that named its place, a person's word, certificates that other nodes showed, and key nodes' testimony.
Three more corrected the clock. With `restore` they had 1,661 lines and 40 constants, and [each caught something that the others missed](restores.md#an-old-folder). Over twenty bugs in this journal are theirs.

All but the first three acted only after the harm. Four tests were still expected to fail: a whole machine that is taken back, a ledger that was only cut off while it was restored, a snapshot whose next block was dropped, and a clock that is wrong at the start.

6e313435 replaced them all.

## The rule

Before any code, a search went through every history of two copies of a folder and three witnesses, with up to four records and three starts.

| Rule | Result |
|---|---|
| Each start takes an epoch from two witnesses | Broken: blocks become final that no witness has heard of, so an old copy passes. |
| The same, with a lease | Broken in the same way |
| **A block is final only once two hold a mark that covers it** | Held in all 1.1 million states |
| The same, if a witness can be taken back with the ledger | Broken, as any design is |

| Who are the witnesses | With five key nodes down | After a power cut |
|---|---|---|
| 9 of the 13 key nodes | Nothing becomes final. | Waits for nine |
| 8 of them | Works, but a sixth stops finality, and three that lie or are wiped defeat it. | Waits for eight |
| **2 of 3 small processes** | No effect | Starts unaided once two are up |
| Merge certificates and testimony into one heartbeat | No effect | Starts unaided. It saves about 200 lines, and closes none of the four. |

## What the search had left out

These were found by reasoning, before the code ran.

- **Finality is in the blocks.** A header already had a `floor`, which was always its height less six. It is now no higher than the mark that two witnesses hold. So replicas and mirrors need no new message, and only the leader needs an epoch.
  Having each replica ask the witnesses would have put a second round trip between a block and its finality.
- **A start looks before it takes an epoch.** In the model an old copy took one and was then refused, which is safe, but would let any old copy end the true ledger's epoch.
  A compare-and-swap in place of the promise would save a round trip, and is wrong: if it succeeds at one lagging witness alone, an old block gets the highest epoch there.
- **A ledger that is outbid looks again,** and halts only if it lacks the newest mark. So a deposed leader that wakes up and takes an epoch costs its successor three round trips, and no more. A replica also confirms that it still leads before it halts.
- **A reorganization first moves the mark back.** Otherwise the newest mark could name a replaced block, which replicas do not keep. Judging by sequences instead would pass a ledger that was cut off and sealed on.
- **An emptied witness is enrolled by the epoch's holder,** once both others hold a newer mark. That alone is not enough: it may have forgotten a promise to another ledger, which still counts it. So a mark counts the enrolments, and a ledger that sees one more than its look did starts over.
- **A chain that has had witnesses refuses empty ones,** by the file `blocks.witnessed`. Deleting it is the one thing that is left of a person's word. Without it, a restore would be the only way to move `veilpay up` to another machine.
- **Messages have a keyed hash, and not a token,** so witnesses need no certificates. Each answer names the witness, so one that is reached at two addresses counts once.

The real state machines run in 2,000 seeded histories with lost, repeated and late messages, copies, reorganizations and emptied witnesses. A ledger that skips its second look fails them.

## Exactly six blocks

A mark is sent as soon as its block is written, and calls overlap. So six blocks hide the sync and the round trip: 300 ms at the shortest interval in use, against 240 ms between regions.
An answer that is a millisecond late would still cost a whole block. So the producer waits for it, for up to 1 s since the witnesses last answered anything new. With 10 ms blocks and witnesses 240 ms away, blocks slow down and finality stays at six.

## Without witnesses

No follower goes by depth: nodes, both SDKs and the pages read the `finalized` tag. Mirrors and replicas did, and now read the floor.
All of them keep what is not final in memory. A bound in each would have needed a way to drop and refetch blocks in four programs. The ledger bounds it for all: it stops after 3,600 such blocks or 256 MiB, and keeps its pool.
That is an hour when idle, and at 8 KB a payment about five seconds of a national payday. So witnesses are as vital as replicas, and both alerts say so.

A start waits for two witnesses, since it may be an old copy. A new leader does not, if its process has followed a leader that had them.

## What a restore keeps

A node announces a block as final just before the block that shows it is written. So a snapshot has one block in doubt.
The plan was a list of all reorganizations in the mark. One number does as well: the sequence of the last block that was given up. If that is before the snapshot's end, the block has stayed. Otherwise it is dropped, and the snapshot is old in any case.

`restore` then sets a mark with a random name, which its folder puts on the chain at its first start. So neither the old ledger nor a second start of a copy passes.

## The clock

Blocks bear the lower median of the witnesses' times, since a timestamp that is ahead cannot be taken back. The plan was to delete every other correction.
But the witness of `veilpay up` shares its machine's clock, and two tests of leaps would have been lost. So the doubt about a leap stays, in 25 lines of the witness.

## One machine

`--witness-beside` keeps the witness's file in the node's own process. Replicas that shared one file would block each other: one that is paused while it holds the lock stops finality. So each keeps its own, and serves it on its port, and tests and benchmarks run the real protocol with no further process.

A bare `veilpay ledger` could have fallen back on that when it listens on loopback. But behind a proxy it would then have lost in silence what certificates caught. So it refuses to start until witnesses are named, which is a break.

## What failed

The estimate was 350 new lines for 850 that go. It took about 1,250, so the ledger has grown by some 450. Enrolment, the calls, the restore and the messages were all left out of the guess. What has shrunk is the number of rules, and the manual.

A deposed leader whose followers had lost their entries was confirmed by them while it still lacked a block, took itself for an old copy, and halted. It now fetches every block that a follower knows of first. `a_stale_proposal_does_not_stand_in_for_blocks_whose_entries_are_lost` showed that in half of its runs.

A reorganization was at first refused if its witnesses had not answered in 10 s. A fault test sent its order to a leader that had just been cut off, which said that just before it would have said that it no longer leads. The order now waits.

A copy that lacks only unmarked blocks cannot show how many of its own were final, so no reorganization may reach back past a start. Applied to replicas, that hung four tests which stop the clock and then reorganize.
It now holds for lone nodes only. For replicas to be exposed, all three must be taken back to within six blocks of an outage of the witnesses, and somebody must then use the control port, which only tests open.
