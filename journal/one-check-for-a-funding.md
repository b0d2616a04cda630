# One check for a funding, and where a payday's gas goes

10 January 2027. Built in `3ab73b34`, `0858fb6b` and `d9c9dcae`, against `6bae5224`.

## A failed proof published the treasury

A check is a difference that key nodes open in public, and a failed proof makes its inputs zero. [The bug](bugs/failed-proof-shows-the-treasury.md) has what that showed.

| Option | Verdict |
|---|---|
| Key nodes blind the check | It takes two rounds. One round would multiply two shared secrets, which needs 17 of 13 nodes. |
| Only the firm's reader opens the check, and brings its shares to be signed | It hides false witnesses too, and needs no request on the ledger. But a second approver, who may not read the treasury, could no longer release alone. |
| The client adds a mask that a good proof takes away again | It rests on the client, and costs each batch eight more limbs. |
| Open the count of failed proofs first | A second wait for finality |
| **An operation whose result is just that count, unless it is zero** | Chosen. The count is a sum of operators' verdicts, so its ciphertext shows whether it is zero. |

That operation is `Both(a, b)`. If `b` is secret it gives `a + w b`, with a weight that is hashed from the result's handle. The handle fixes both values, so no client can make two errors cancel.
So the same operation joins all of a funding's checks, of which there were up to nine. The key nodes, gateways and clients did not change. It pays the pad of a multiplication, and a regular run takes 20 ms more in all.

The other way to one quorum was a new message in which key nodes sign a list. That would still have needed a request and a read for each check.

An employer can no longer fund a batch whose proof failed, with a witness of its own. **A false witness under a good proof still shows a difference.** Only those who may read the treasury can give one.
The checks of an advance, a cover and a spend are single programs, which have no verdict to name. A failed proof there still publishes its sender's own figures.

## Why fundings wait

We suspected expiry and back-off. But `national` at `e6b84b8e` made exactly two public reads for each of its 25,000 runs, and gave none up. So nothing was tried again.
The reads stood in the gateways' queues behind the flood, as the totals did, and landed together once those emptied. The last 70 s were about 200 advances, which cannot begin until their firm is funded.

Each check went through those queues twice: its reader opens it, and then the gateway that takes the claim opens it again. One check halves a funding's requests, reads and claims. At `50d036e6`, `national` drained in 8 s, and fundings that were due in its peak took 34 to 41 s, as the totals did. The gateways and operators had changed too, so that shows no gain of the one check by itself. A funding's floor stays 15 blocks, which are two waits for finality and the request's own block.

Two ways to drop the second pass were not built. A claim of zero without a read is hedged to all three gateways for the whole wait. A claim beside the read holds about 110 KB of a gateway's allowance while it waits, and 25,000 would crowd out payslips (computed).

## Gas

**Among 50 the limit holds, by 0.2%. The other two are still missed.** These are `FirmPaydaysTest`'s means, and gas is exact.

| | Before | Now | Limit |
|---|---|---|---|
| A later payment among 50 | 75,100 | 69,900 | 70,000 |
| Among five | 311,200 | 281,800 | 200,000 |
| A later collect | 245,600 | 236,200 | 200,000 |
| The first of each | 83,600; 356,600; 359,700 | 78,600; 329,200; 350,300 | |

The gateway's request, which that test leaves out, is needed once for a run and no longer twice.
A benchmark counts it. In one run each of `628a8a8e` and `584763e0`, 40 firms paid 1,000 workers once, with `national`'s exponent of sizes. A payment fell from 117,600 gas to 108,900, and its funding from 34,300 to 28,400. **`national` then took 108,800 at `50d036e6`, and still misses its 90,000.** It has only first paydays, which also fill each firm's and each payee's slots.
Fundings made 40 reads in place of 80, and on that calm network took 15.2 and 15.1 s at the slowest.

One payday of five was traced by opcode, with anvil's `debug_traceCall` on the test's state. In thousands:

| | Before | Now | What it is |
|---|---|---|---|
| Two transactions and their calldata | 138 | 127 | 67 are the ciphertexts and their proof. |
| `SSTORE` | 420 | 420 | 15 new slots: the table 5, payees' grants 4, the run and its index 2, the batch and its links 2, the request, the approval |
| `SLOAD` | 328 | 299 | About 120 cold slots |
| Instructions and hashes | 443 | 366 | Shaping 52 steps takes 65. No other function takes over 10. |
| Logs | 104 | 102 | The table's event is 63. |
| Calls | 137 | 108 | Nine recoveries are 28, and the rest is cold contracts. |

A further row takes 46,000: calldata 7,100, logs 8,600, storage 18,900 and instructions 11,300.
The transactions, the writes, the logs and one quorum come to 700,000, or **140,000 a payment among five with no other read and no instruction**. So 200,000 would need three fifths of all the rest gone.

### Each change, in order

| Change | Among five | Among 50 |
|---|---|---|
| One check, and recovery without slices (the funding alone) | −12,100 | −1,200 |
| A run's zeros are loaded once, and a look-up reads only the slots that it needs (the batch alone, with dated salaries) | −4,900 | −100 |
| A row's fields are read from calldata once, and the loop over steps is unchecked | −4,200 | −2,100 |
| A flag says that nothing is set aside for payees, and a tighter loop over cells | −4,200 | −800 |
| A row's sums are moved by one byte each | −1,800 | −800 |
| A funding reads only the end of its table | −2,000 | −200 |
| No specialized copies of functions, for 1.3 KB of room | +1,300 | +500 |
| 100 optimizer runs in place of 10, and no copy of an empty withdrawal | −1,400 | −500 |

### Not built

| Idea | Saves a run | Why not |
|---|---|---|
| Every module through the IR, with 100,000 runs | 23,000 (measured) | Five of them pass the limit of size. |
| One slot for all payees' grants, with numbered readers | 57,000 | A third kind of grant in the executor |
| Tables share equal words of kept steps | 60,000, from a firm's second payday | A look-up by a short hash, in what decides rights |
| A mask of kept steps, and so four slots | 26,000 | The same code, for less |
| One attestation for many firms, as a root that is stored once | About 60,000 | Key nodes would sign batches, and a funding would wait for one. |
| A table's check is read directly, as a permanent grant is | 95,000 of the gateway's | It changes what key nodes check (R8). |
| Links stored as differences | 4,400 a row | It gains only where all workers have had as many raises, as in the benchmark. |

The second to fifth would together bring a payment among five to about 245,000 (computed).

### Hiring stays on single inputs

A table would cut a bare hire from 237,000 gas to about 95,000 (estimated), and a later payment by 3,500. But that second gain needs workers who were hired in one batch, as only the benchmark's are.
And a table's grants are found in its block's log. Each payday's review opens every salary, so it would fetch a log for each day on which somebody was hired, and fail over to transactions on a pruned ledger. A cover also needs a salary's handle before it is set.
So single inputs would stay in the client in any case, for debtors' raises, secrets and deposits.

## Wrong guesses

- That the joined check and the loaded zeros would save 135,000 a run. They saved 85,000.
- That a few hot functions held the instructions. They are spread over a hundred, mostly as the compiler's checks of calldata and packed fields.
- That the executor would gain from the IR. It lost as much as it gained.
