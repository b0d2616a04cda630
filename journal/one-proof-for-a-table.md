# One proof for a table's inputs

2027-01-10

An input was 1,080 bytes, of which 696 were proofs. A payment has one, and the ledger carries it as calldata and again as a log to every follower.
A range proof grows with the logarithm of what it covers, so one proof for a batch removes nearly all of that. [docs/cipher.md](../docs/cipher.md#batches) has the format, from `f1035350`.

The floor is 384 bytes for an input of 4 limbs: 64 for each limb's ciphertext, and 32 for its commitment. The commitment cannot go, since nine key nodes could forge a proof on the network key itself.

## The options

| | Bytes an input, among 50 | To prove | To verify |
|---|---|---|---|
| A proof for each input | 1,080 | 1,632 µs | 377 µs |
| One proof for all (a prototype) | 405 | 2,448 µs | 144 µs |
| **Parts of 64 limbs, with one verdict** | 456 | | |

Those times are native, with AVX-512 IFMA. One proof for all is the smallest, but it is padded to a power of two, so 65 workers cost as much as 128. Our prover's time for each limb also grows with the proof's length,
and every operator would have to keep generators for the largest table. Parts bound all three, for 15 bytes a limb. Each part's transcript holds all the limbs and widths, so parts cannot be moved, dropped or borrowed.

The employer's browser is what waits for the prover. In WebAssembly, in a single run on shared cores:

| Inputs in the batch | ms to prove each | ms to verify each | Bytes each |
|---|---|---|---|
| 1 | 12.4 | 2.15 | 1,080 |
| 5 | 22.5 | 1.99 | 562 |
| 16 | 15.6 | 1.28 | 444 |
| 50 | 17.6 | 0.68 | 456 |
| 200 | 17.2 | 0.49 | 445 |

So proving got about 40% dearer, and verifying three to four times cheaper. Five inputs are the worst case, as 20 limbs are padded to 32.
Folding the generators in the inner-product argument should win the prover's loss back. That was not tried.

## One verdict

A verdict for each row would let an employer's bad proof zero some payments and not others. With one verdict, a contract needs only one value to learn that the proof failed, which is the step `Refused`, and can make the whole batch unfundable.
The ledger cannot afford to verify the proof, so it checks only the tag, which catches honest mistakes.

## How operators run it

One decoder turns a table's event into the operations, grants and marks that programs give (`81094246`), so the store, checkpoints and catching up did not change. Three things did (`4e013a36`):

- **The verdict is an operation of its own,** and each input depends on it. The proof is checked once, and all rows then go to different slots, each input with its full pad.
  Checking it in each row's job would have repeated it for every row, and one job for all inputs would have made their pads serial.
- **A total sums its rows first,** and then adds that to its start. A treasury that runs through many tables waits for one addition in each.
- **A table's handles share their first 23 bytes.** A key node's choice of operator, the benchmark's counters, the checker's samples and a lying operator's choice of victims all went by those bytes, and would silently have treated a table as one value. They now use `Handle::spread`, or mix in the row.

## A wrong guess

On an upgraded network, a covered table may use a best-effort result of the first executor that is not yet computed, and its event does not say so. We first looked such operands up when the block was admitted.
The simulator's seeds 27, 39 and 62 failed with that. The job now waits when it cannot load its operand (`d29eba48`), which needs no guess. Such a table holds up its block's checkpoint until that work is done.

## What an operator costs now

`veilpay-operator-bench --scale 0.03 --seconds 20 --trials rush --without-nats`, in a single run on one shared core, kept up with 4,540 operations a second.
It took 35 µs of processor time and 360 bytes of disk for each, and every block's root was right. The full scale has not been run on tables.
