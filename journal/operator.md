# The operator's state, and reorganizations

2027-01-04

These choices were made by reasoning and then tested; no rival was built, so there are no comparisons here.

## The problem

An operation can be queued, running, lost with its worker, computed, adopted from a peer or reverted, in any order, and
the same handle can be emitted twice. The nearest peer keeps such states in tables by branch. Each state is a chance to
count twice.

## The graph holds only what is undone

A node leaves the graph when its ciphertext exists, and an operation is ready when none of its operands is in the graph.
There are no counters of missing operands. A result is `(handle, bytes)` and is right whoever brings it, however late,
so a retry, an adoption and a report meant for a previous process all take one path. Reverting a block removes the nodes
that only it emitted. The cost is about ten hash look-ups an operation.

I first meant to rebuild the whole graph on a revert. Removing is no longer, and costs a block instead of the backlog.

## A row knows its first block

Abandoned ciphertexts must be reclaimed, but not those that a canonical block also emits. Each row names its first
block, by number and eight bytes of hash. A block that emits a handle whose home is not canonical takes it over, and
fourteen blocks after a revert the rows still at home there are deleted. So a replayed transaction costs nothing.

The number alone was my first plan. It loses data: a fork can change while the operator is down, and a later revert of
that height would delete a live row. `a_fork_that_changed_during_a_restart_loses_nothing` holds that case.

At first only memory knew which blocks had been reverted, so a fork that was abandoned around a restart kept its rows for
good. A scan of the store would find them, at a cost that grows with history. Instead each block leaves a **draft** on
disk, the list of its handles, until its height is final. That is 32 more bytes written for each operation.

## One cursor

A restart resumes after the last block up to which everything is sealed and its checkpoint is final. All later blocks
are read again, and their handles are found in the store. Nothing else is needed: no queue, no votes, no duties.

## Checkpoints with no leader

If all 20 operators pushed endorsements to each other, each block would cost 380 messages and up to 20 transactions.
Instead the operator whose turn it is asks for them, and one more joins in with each block that lacks the record. Six bad
operators in a row cost six blocks.

A fault test found a bug here: the first endorsement from each peer was kept for good, so a block that seven operators
had lied about was never recorded, even after they were repaired. Dissent is now kept apart. The simulator had missed it
because its liars never repented.

## Catching up

**Superseded by [catching-up](catching-up.md).**

An operator computes nothing until it has read to the head and copied every recorded block that a peer will give it.
What no peer has, it computes. Copying goes on afterward, which lets a slow operator keep up.

## The simulator

It drives the follower, the scheduler, the checkpoint turns, adoption and the key node. It passed its first 300 seeds, which
proves little, so bugs were planted to see it fail; `docs/simulator.md` lists them.
