# A payslip in seven calls, and pages that do not age

2027-01-04

**The problem.** The benchmark's workers made no calls to the ledger, so it hid what real ones cost. A proxy in front of the ledger counted them.
The pages were loaded in Chromium, with 104 payslips and 50 ms added to each round trip. These are single runs.

| | Before | After |
|---|---|---|
| `veilpay payslip` | 36 calls, six of which ran a constructor, and it followed blocks while it waited | 7 calls, and none while it waits |
| The worker's page, until it shows the newest payslip | 347 calls, 192 KB sent, 12.8 s | 10 calls, of which 9 differ, 6 KB, 0.4 s |
| Blocks that it then searched | The last 4,000 for every request, and all for tax copies | None, until the worker asks who has read |
| The employer's page | 42 calls, and all blocks since deployment | 18 calls, and no block before the final one |

(The employer's page has since gained one call, for the reason under "What failed".)

## Checking the network

Fourteen calls went on this. For each of six contracts a client fetched the code, and had the ledger run the constructor to learn what the code should be.

| Option | Why it lost |
|---|---|
| Put the same calls into one batch, or one contract. | It saves round trips, but the ledger still runs six constructors for each worker. |
| Remember the verdict on disk. | A first visit is as dear as before, and the pages store nothing. |
| Check the addresses only. | It would no longer notice a ledger that put other code at the right address. |
| Run the constructors in the client. | It takes an EVM in the browser. |
| **Work out the code, and compare hashes.** | Chosen. |

The code that a constructor leaves is the compiler's output with the immutables filled in, and those follow from the network file. So the artifacts now hold that output, with a name for each immutable.
One call to nobody returns the six code hashes, the chain's id and the first block. The check is the same as before, and trusts the ledger with one thing less.
The price is that each immutable is listed in Rust and in TypeScript. A wrong or missing one fails every test that starts a network.

## Finding the payment

The worker's record names the height of its last payment. A height may mean another block to a stale backend, so clients walked down from the head to the block's hash, which takes up to six calls for a new payment.
Now they ask by height, and check the answer: the record also holds the worker's balance, whose handle hashes every payment before it. If the two differ, they walk as before.

Only whoever sends transactions has to follow blocks, so `veilpay payslip` no longer does. The page reads earlier payslips, and the list of readers, on request.

## The employer's page

It rebuilt the firm from all events. An indexer would be one more party to trust and to run, and a cache in the browser would break the promise that nothing is stored.
So the contract now lists its staff, its runs and the blocks of its disclosures. The page reads those at a final block, and applies the events that follow.
Both clients also searched back to a worker's last pay for a rejected salary, which is 1,300 queries for a month. The record now names the block that set it.
A hire takes 44,000 gas more for these lists. A payment takes none.

## What failed

- An array of run numbers took a firm's first batch of one to 837,000 gas, over its budget of 820,000. Each run now names the one before it, in a slot that it already wrote.
- I first read all of the staff at one block. The ledger keeps a final block's state for only eight more, so a large firm on a slow link might never have loaded.

## The benchmark's cold readers

One payslip reader in fifty now connects, checks and searches as the command does. With 2,500 workers in a minute, no faults and a pad that only waits, their p99 was 7.04 s, and everyone's 7.06 s.
The calls hide behind the six blocks of finality. That has not been measured at the full rate.
