# A second executor

10 January 2027. Built in `547d049b`, against `45467612`.

## The problem

A payment took 352,000 gas in a batch of 50, and 810,000 in a firm of five. The floors, from the bytes and slots that a payment cannot do without, are 19,000 and 42,000 (computed).
Of the 352,000, storage was 128,000, instructions 145,000 and logs 52,000. All three came from the executor's design: a call and an event for each worker, a hash for each result, and a slot for each grant.
And that executor cannot change, since every handle hashes its address.

## What a prototype measured

These are single runs at `45467612`, of a later pay for 50.

| Idea | Gas saved a payment | Taken |
|---|---|---|
| On the old executor: nine workers in a program, and nothing stored | 103,000 of the pay call's 278,000, and no bytes | No. Pruned logs would stop a firm. |
| One call and one event for a batch | 198,000 | Yes |
| Grants by a rule over a root of readers | 34,000 | Yes |
| One proof for a batch's inputs | 19,000 | Yes |
| Handles from the table, the row and the step | 15,000 | Yes |
| Workers' state as a root | 12,000 (computed) | No, for the same reason as the first |
| Inputs beside the ledger | 11,000 | No. Fourteen operators would have to sign for them first, so seven absent ones would stop payday. |

The prototype reached 53,000 and 162,000. It had one kind of pay, no revocable grants and no real token.

## Two executors under one name

The plan gave the second executor its own address in every hash. Then each client would have to know which executor an app uses before it encrypts, and key nodes would sign for a third `Decryption`.

Instead the second hashes and verifies **under the first one's addresses**. A ciphertext is a pure function of its handle, so one handle may come from either. Inputs, requests, signatures and the network file all stayed as they were.
What is left for clients is to take events from both, and to ask the newer one's views, which answer for both.

| Question | Chosen | Rejected |
|---|---|---|
| Where the second is | `Committees` creates it, so its address follows from the file. | A new network file, which every employer and worker would have to fetch. The first factory, which only its deployer can use. |
| When it is created | Once 14 operators have said that they follow it (`Succession`). | With the release. Old key nodes execute a release by themselves, and old operators would then sign checkpoints that leave its work out. |
| How a firm moves | `Veil` does it, at the firm's next write. | A call for each firm, which somebody would have to send. |
| Old handles | Firms and tokens use them where they lie. | Copying each worker's sums: 52,000 gas a worker in the prototype. Letting any app do so: the first executor does not tell a right's debt, so anyone could shed one. |
| Quotas | A sponsor's bucket starts from the first executor's. | One bucket for both. The first has no call that only spends. So a sponsor with old and new apps has two buckets. |
| A row's grant on the ledger | Two lists in a request's `grants` | A new kind of request, and so a new signature |

## What is stored

A table's slots are its app's right to its kept steps, so each slot costs a firm of five 4,400 gas a payment.

- An app is a number of 32 bits. With its address, the head alone would fill the first slot.
- A kept step takes 32 bits, so its bound is rounded up to 17 significant bits. A sum that is kept and added to n times has a bound about n / 2^17 too large (computed). Rounding to a power of two would let tables share layouts, but it doubles a bound with each addition.
- The head has the block, so a bare handle leads to its event with one call and one block's logs.

## Zero tests

A review of [the formats](three-formats.md) said that a test for zero must be blinded, or it publishes the value. But today's checks are not blinded either: an honest one is zero, and a false one shows the difference.
The carries are only there to keep a zero's limbs secret, and folding all limbs does that too. A fold was refused because its bound would pass 2^42. So a check claims the bound zero: it decodes if it is zero, and otherwise it does not.
That saves 7 to 28 limbs of inputs a check, with no new cryptography.

## Where the gas of the call goes

A later pay for five, with its request for funding: 49 steps, 29 of them stored. Measured in forge at `953bb1fd`.

| Part | Gas | Floor (computed) |
|---|---|---|
| Storing five slots, and the quota | 146,000 | 116,000 |
| Shaping the steps | 80,000 | |
| The event, of 7.8 KB | 71,000 | 63,000 |
| Checking 19 operands | 67,000 | |
| Hashing the header, the rows and the inputs | 18,000 | |

A further row adds 12,500, of which the event is 6,800.

| Tried | Gain |
|---|---|
| Sums in assembly, without the general rule of shapes | 11,000 on a table of 27 steps |
| Finding a kept step among a word's eight at once, in place of a scan | A scan cost 200 gas a step, and up to 7,000 a look-up. |
| Compiling through the IR, with 1,000 runs | 1,500 of 397,000. Dropped. |
| Logging the calldata as it came, in place of encoding it again | Not built. Solidity accepts offsets that point outside the struct, so a caller could emit an event that no node can read. |

## Wrong guesses

- That a step would cost about 300 gas to shape. It costs 1,600.
- That a request's gas was still bounded by the gateway's old sum. Two proxies and a table's slots passed it, and a gateway then sent a batch of two checks again for ever. The test had let one request use the whole batch's allowance. `RequestGas.t.sol` now holds each request by itself, with the longest table and on an upgraded network.

## Limits

- A table has one tier and one debt. Its rows carry the debt of operands that only its footer uses.
- Apps of the first executor cannot exchange values with those of the second, and a replaced registrar has no say over them.
