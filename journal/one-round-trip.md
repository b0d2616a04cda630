# A block in one round trip

2027-01-10

In `slow-fourteenth`, everyone waits for one honest operator whose pad is four times as long, and all of whose messages arrive 5 s late. Payslips took 39 s, where 15 is allowed.

## The wrong guess

We took it that the operator spent its slots on marked payslips that nobody had asked for. But the scheduler already raises only what is both marked and asked for,
and by arithmetic those take about 30 of its 48 slots at the peak. No order of work was changed.

## The cause

The operator's calls to the ledger are late too, and its follower made them one after another. By reading:

| Wait | Seconds |
|---|---|
| Having fallen over six blocks behind, it read blocks only once they were final | 6 |
| The next poll of the tips | up to 5 |
| The final hash at that height | 5 |
| The header | 5 |
| The receipts | 5 |
| The hash of each block whose checkpoint the block records | 5 |
| Computing, and the vote's own way | 7 |
| In all | 38 |

The floor is one call for the receipts, a second or two of work, and the vote: about 12 s, and up to one more for the payment to get into a block.

## The change

`c89118c1` takes the header from the `newHeads` announcement, and asks for the receipts at once. It also remembers the hashes that the follower has finalized, so a checkpoint needs no call.

The announcement could have been the head as well, which would save the poll. We kept the poll: it alone guards against a stale backend and a chain that has become shorter, and it runs beside the download anyway.
So an announcement only starts a download, and only within 32 blocks of the follower's own head. Followers of an application's logs need the transactions' hashes, which an announcement lacks, and are as before.

`a_node_at_the_head_reads_a_block_without_asking_for_its_header` shows that the header is no longer asked for. The scenario itself has not been run with the change.

## What is left of a slow operator's troubles

[`parked-refill`](bugs/parked-refill.md) is a serial chain, which no order of work shortens. [`operator-stops-reading`](bugs/operator-stops-reading.md) needs the shelf's index on disk. Neither was changed.
