# Attacking an operator's return

2027-01-05

An independent review read [the new way of catching up](../docs/catching-up.md), and tried to break promises 1, 2, 5 and 6 with it.
It found no wrong vote, unchecked operand, early answer, wrong checkpoint or lost value. It found one way to stand still for good, two to fill memory, and three to waste time.
All evidence is from the engine and the simulator. No real process was run.

## Fixed

Each has a test. The first three were seen to fail before the fix, and the fourth is a smaller copy of the measurement.

| What happened | How it showed |
|---|---|
| **A reverted checkpoint stopped the committee for good.** An operator that catches up leaves recorded batches to be copied. When a reorganization dropped the checkpoint, it could not copy and would not compute. The next checkpoint needed its endorsement. | Seed 702438 of the simulator, the only one of 2,500 new seeds to fail. The reviewer had read those lines and missed it. |
| **The page had no bound.** A block that new work builds on is read at once, and joined the page if it was the next in order. Anyone with a small quota can build on a little junk of every old block. | All 100 blocks of a history were in memory, where a page holds 66. |
| **Liars could end the survey.** With too few claims an operator asks again, but liars who claimed block 0 made up the number. If seven honest peers missed one second, it read the whole ledger before it voted. | Six false claims and six true ones gave the start of its own disk. |
| **Recorded junk was expected whole.** It costs no quota to build on, and all handles of such a program were held until they were copied. | 200 operations made it hold 200,000 handles. A program that is on the operator's own disk is still expected whole. |

## Two that cost only time

Both need every honest operator to lack some of the past. The first is fixed, and the second is not.

**One liar with the only copy prevented recomputation.** Any round that gave something ended the run of failures. With five silent peers, and one that gave one batch in each of its turns,
a payslip that needed a value of the 200th block took 4,000 s on a virtual clock. It took 21 s when that peer gave nothing. The blocks were tiny, so computing real ones would take longer, but
the liar's 20 s for each block would stay. Now an operator computes as well while every peer's last round has failed or was slow, and the count of failures in a row is gone.
Counting slow rounds in that run would not have done, since one prompt round in each turn would end it. The price is wasted work when all peers are honest and slow: blocks that were
started are computed until their copies come. The test was seen to fail first. An older test held that a slow peer is better than computing, and now holds that it is still asked in every lap.
A second new one holds that such a peer can give the whole past.

**One covered operation on recorded junk puts all older junk ahead of later salaries.** When it is computed again, it waits for the best-effort queue, and the page cannot move past its block.
A payslip took 3,915 core-seconds with that one operation in the history, and 933 without. A remedy is to compute such junk as covered work once every peer has failed.
It was not taken. Covered work is read into memory with everything beneath it, and only the sponsor's quota bounds that. Recorded junk costs no quota, so one operation at the end of a long chain of junk
would bring the whole chain into memory, on every operator at once. That follows from reading, and was not measured. A remedy has to read the junk a window at a time.

## A fault of the key node that the new seeds found

Of seeds 930000 to 931999, run after the change to recomputation, 931167 failed: ten final requests were never answered, long after every operator had settled.
A cramped key node held six requests, and the flow that held most had two. A newcomer takes the place of the request before it, which in a flow of two is the oldest. The gateway brought that one back at once, and it evicted the other.
All 1,190 requests that were shed in the last 90 s were the older of two, and none had waited three seconds. Now the newcomer goes in that case, until the older has had its time.
Any change plays a seed differently, so the evidence is a test with two requests and room for one, which failed first. Those 2,000 seeds then passed, and so did 2,000 from 940000 on. A flow's only request can still be shed at once for another flow's newcomer.

## The audit's check of early votes

The audit asked for an operator's head after its first push, so a push that was early by less than that call went unseen. No order of calls from outside closes the gap: a status that is asked
for before the push may be older than the push, and would accuse an honest operator. A block number in every push would change the wire for the audit's sake.
So the operator notes its head as it makes its first push on any stream, and shows it as `head_at_first_push`. The audit wants both heads to have reached the finalized block.
Like `head`, this is the operator's own word. With a stand-in that pushes early and has caught up when it is asked, the old check counted nothing, and the new one counts the vote.

## What held

| Tried | Result |
|---|---|
| 60,000 random histories of the engine with skips, and 40,000 after the last fix | All passed. They cannot show the standstill, since in the end their peers always fail, and then the operator computes. |
| 7,000 more seeds of the simulator after the first three fixes, and 1,500 after the last | All passed. |
| By reading: values that both a skipped and an abandoned block emit, a kill at each position of the disk's cursor, and checkpoints that arrive between the skip and the reading of their block | Nothing found. |
| By reading: a backfilling operator refuses a whole call for proofs if it lacks one handle | Key nodes ask only those who voted for a handle, so a stranger cannot spoil the call. |

An operator is `backfilling` until the best-effort work of its skipped blocks is done. Under a flood of junk that can be hours after an ordinary restart, and it deletes no abandoned value meanwhile.
