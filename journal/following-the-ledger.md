# Following the ledger

2027-01-04

Thirty-six nodes read every block, twenty of them perhaps on one machine, and a payslip waits on the moment that they learn of finality.
[docs/chain.md](../docs/chain.md) says what the result promises.

## What reading a block costs

A made-up block of 20,000 operations in 40 transactions, one in 27 an input of 1,100 bytes. Best of 25 runs on one core of a busy machine.

| Step | Bytes | Time |
|---|---|---|
| Raw receipts as hex in JSON: parse | 10.5 MB | 1.8 ms |
| The same through zstd level 1: unpack and parse | 2.3 MB | 5.0 ms |
| JSON receipts, without a real ledger's fields for each log: parse and encode again | 11.2 MB | 12.6 ms |
| Check against `receiptsRoot` | | 16.4 ms |
| Walk the logs in place | | 3.2 ms |
| Walk them and decode every event | | 4.7 ms |

So a block costs an operator 26 ms, or 1.3 µs an operation, beside a budget of 200 µs for all its overhead.

The wrong guess was that decoding events would dominate. `Scope::WithoutPrograms` was built for that, and saves a key node 1.5 ms of 26. It stays
because it also saves holding 20,000 events for six blocks. What dominates is the Keccak of the root check, and that stays too: without it, an
endpoint that has not indexed a block yet looks like one whose block is empty. Raw receipts are not smaller than JSON logs by much, either. The
bytes are saved by compression, and the time by not allocating for each log.

## What to download by

A block at a height can change between two calls, so the follower never asks for one that way unless it is final. Blocks that are not final are
asked for by hash, walking back from the head, and final ones by height, 32 at a time, each in one batch with the endpoint's `finalized` header.
No answer can then be stale, however late it comes, and the state machine needs no notion of a request's age. A property test delivers downloads
late, twice and never, under random reorganizations.

The first version downloaded each block of a new branch before it learnt the next hash. That was never measured to hurt on loopback, but it makes
six downloads in a row of a deep reorganization, so now only the headers are walked in order and the receipts come side by side.

`newHeads` is only a wake-up call, after which both tips are read over HTTP. That costs a round trip for each block, and in return a subscription
that is missing, lossy or silently dead cannot make the follower wrong.

## Time-outs

The first version gave each call 2 s, to recover quickly from a silent cut. But the benchmark's `slow` fault delays all that a node sends by 5 s,
and such a node would never have read a block again. A longer time-out alone would make every healed cut cost that long. So a call now waits 15 s,
and a read that stays silent is repeated on another connection while the first is still awaited. Reads other than headers back off, so as not to
multiply the load on a ledger that is slow because it is overloaded. Transactions are never repeated this way: the second copy could be told
"nonce too low" about the first, and be signed anew.

## Sending without a store

A sender keeps nothing on disk, and asks the ledger for its nonce when it starts. The hard case is a process that restarts with transactions in
the mempool, which the ledger then loses: its new transactions sit behind a gap that it has no bytes for. It fills such gaps with transactions
that do nothing. Storing signed bytes would have saved those transactions, but a wiped node needs the other way anyway.

## Not done

Fees are never raised. A ledger whose `finalized` falls back and stays behind is waited for, and is called a liar only once it finalizes something else.
