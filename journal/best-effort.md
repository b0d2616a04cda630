# Work that nobody paid for

2027-01-04. **Its window is superseded by [best-effort-window](best-effort-window.md).**

## The problem

Gas is a poor price for compute. An empty input costs about 95 gas for each millisecond of pad and an honest payment 3,000, so
a hundredth of a block can fill every operator. An outside review showed three ways in which one contract could stop payday at
`4127358`, and [the baseline](baseline.md) has them on the full committee:

- Requests for junk ranked like requests for payslips.
- Every undone operation lived in memory. Once that was full, operators stopped reading blocks, with nearly all slots idle.
- A block had one checkpoint, over all its operations. One slow operation in each block stopped the ledger's record, and an
  operator that lost its disk can only copy what is recorded.

No operation may be refused, and every handle must resolve in the end. So the answer has to be an order, and a place to wait.

## Where the quota is kept

A registrar gives each sponsor a bucket of core-seconds, and each program is *covered* or *best effort*. We weighed two places for
the buckets, on paper, and built only the second.

| | In each operator | In the executor (kept) |
|---|---|---|
| After a reorganization | Needs an undo log | Nothing to do |
| After a restart | Must be stored as of a block, or replayed from the start | Nothing to do |
| A sponsor looks at its quota | Asks operators, who may lie | Calls a view |
| Cost | None on the ledger | One storage write for each transaction |

The hard part is a covered operation on top of unfinished best-effort work. If it were simply covered, one cheap operation on the
end of a ten-hour chain would hold up its block's checkpoint for ten hours. Four ways were considered.

1. **A bit in the handle.** It could never be cleared, so a firm that overran once would have best-effort balances for ever.
2. **Operators decide,** by looking each operand up. "Unfinished" then has to mean the same on all of them, at every past block.
3. **Checkpoints over whatever is finished,** as a bitmap that the submitter proposes. No tiers are needed for the record, but a bad
   operator can propose any number of small sets, and "is this block recorded?" stops being one question.
4. **The right to use a handle carries a debt** (kept): the program that made it, and what that and all beneath it would cost. Every
   operand's right is read anyway, so this is nearly free. A program is covered if its bucket can pay its own price and those debts.
   A debt lapses when its batch is recorded. [The contracts' entry](programs-and-grants.md) has that side.

Deciding by program and not by operation made the operator much simpler. The event names the best-effort programs that it builds
on, so the operator needs no index from handles to waiting work. The first sketch had one, at one write for each junk operation.

## How it waits

- **A best-effort program costs an operator nothing until its block is final.** Then it is written to disk whole. So the backlog never sees a
  reorganization. The price is that work without quota starts six blocks late; its answer could not have been released sooner anyway.
- **Each block has two checkpoints,** one for each tier. A restart resumes after the last block whose *covered* checkpoint is final.
- **Memory holds one bit for each waiting program,** and a window of 32 MB that is being computed.
- **The window is filled from two sources in turn.** The oldest program can always start, which is why everything resolves ([at first it could not](best-effort-window.md)). But in
  ledger order alone, one serial chain keeps one slot busy and all other work without quota behind it, for hours. So each contract's oldest
  program also gets a turn. That second order is only a hint, held in memory and bounded, and is rebuilt from disk after a restart.
  Keeping it on disk was the first idea. A queue in a log-structured store has to skip the tombstones of all that it has served.
- **Covered work takes along what it paid for.** If the debt lapsed instead, fourteen operators have the ciphertext, and one that lacks it copies it.
  It must not compute it: nobody paid for what lies beneath.

Best effort gets every idle slot, and 2% of the time when none is idle. Simulated on `rush` with 300 junk inputs a second, on seeds 1, 2 and 8:

| Guaranteed share | Payslip p99 | Totals p99 |
|---|---|---|
| None | 7.6, 9.9, 10.5 | 51.9, 55.3, 59.0 |
| 2% (kept) | 8.4, 10.8, 11.3 | 53.5, 58.2, 60.3 |
| 10% | 11.7, 13.9, 15.3 | 59.7, 64.2, 65.9 |

So 2% is not free when payslips alone fill the slots: it costs 0.8 s there. With none, a busy network would never resolve anything without quota.

## What went wrong on the way

- **A kept list could pass an operand through.** A best-effort program could keep a handle that it had not computed. Its checkpoint
  would then have cleared the debt of work that nobody had done. Only a program's own results can be kept now. This was found on paper.
- **A record can arrive before finality does.** With a stale ledger endpoint, an operator can read a batch's checkpoint before it hears that the
  batch's block is final. The record was dropped, and the batch never retired. The simulator found it at seed 450.
- **Skipping finished batches after a restart lost a ciphertext.** A restarted operator followed a stale endpoint onto an abandoned fork that
  emitted the same handle. The row moved to that fork and was cleared away with it, and the finished batch was not read again to claim it back.
  The simulator found it at seed 110. Every batch after the restart point is now taken again, which is also less code.

## Limits

- A sponsor with Q core-seconds can delay others by about Q / slots, if it refills by at most one core-second each second. [The attacks](attacks.md#new-attacks-on-the-defences) say why.
- Covered work still lives in memory, and an operator stops reading blocks at about 8 million operations. It counts them as 3.6 GB, and they take [up to 4.6](bugs/parked-refill.md). Only a registrar that gives
  out far more than operators can do, or a network with no registrar, gets there.
- Turns are by contract, and contracts are cheap. Someone with thousands of them can slow other work without quota, and nothing else.
- While a best-effort handle waits on disk, an operator says that it does not know it.
