# Programs, kept lists, permanent grants and quotas

2027-01-04

Three problems met in the executor. A payment took 871,000 gas, and the ledger was the first thing to saturate. Gas was the only price of compute, so 1% of a block
could fill every operator. And every grant could be revoked, so every read had to reach a final block. One change to the contracts serves all three.

## Gas

Whole transactions before refunds, with calldata and inputs of the real size, on a network with a registrar. Each batch begins its run.
`forge test --mc GasTest -vv` prints these, and holds the first two columns to 250,000 and 420,000 in batches of 25 and more.

| Workers in the batch | A later payment | A first payment | The first of a later year |
|---|---|---|---|
| 200 | 242,000 | 399,000 | 424,000 |
| 50 | 239,000 | 396,000 | 420,000 |
| 25 | 245,000 | 403,000 | 426,000 |
| 5 | 304,000 | 468,000 | 485,000 |
| 1 | 604,000 | 798,000 | 787,000 |

A batch costs about 350,000 by itself when it begins a run, mostly for the run's new slots. A year's first payment writes new slots, as a first payment does, because
last year's taxes must stay open to disclosure. Hiring with a limit takes 335,000 (it was 307,000), requesting an advance 363,000, and settling one 442,000.

A throwaway prototype had promised 213,000. It had no revocation, quotas or past years, and the first real version missed the target by a quarter. These steps were each measured on a batch of 25:

| Step | Later | First |
|---|---|---|
| Before (a batch of 50) | 871,000 | 1,012,000 |
| A program for each payment, two kept lists and a permanent grant, all in checked Solidity | 315,000 | 502,000 |
| Numbers in place of enums, and small assembly helpers, in the interpreter and the builder | 290,000 | 476,000 |
| Operands apart from the code, so that the program is built once for a batch; one kept list | 263,000 | 437,000 |
| The latest 32 runs' paid bits in the worker's own slot; a few loops in assembly | 254,000 | 415,000 |
| Operands and results as packed bytes; a flag in place of reading the advanced balance | 245,000 | 403,000 |

I had guessed that storage and events would be all that mattered. They are about 135,000 of a later payment, but in the first version building and interpreting 27
operations cost more than that. Solidity spends about 100 gas on each item of an array that it encodes, and a result is encoded twice and decoded once.

| Also tried | Result | Why it lost |
|---|---|---|
| Handles and inputs inline in the code | 290,000 | The code differs for each worker, so each payment paid about 38,000 to build it. |
| The balance in a kept list of its own | 8,400 for its two calls, and a new slot at first | An advance now leaves the list alone, and holds its balance by an ordinary grant. |
| Assembly that skips operands already lent | 2,000 less | A second path through the access check is not worth that. |
| 10,000 optimizer runs in place of 200 | 1,800 less | Payroll grows by 2.7 KB. |
| `via_ir` | 4,000 less, and Payroll 3.8 KB smaller | Solidity then compiles four times as slowly. |

Payroll is 22.8 KB of the 24.6 KB that a contract may have. `via_ir` is the reserve for when it outgrows that. (It has since: see [debts and runs](debts-and-runs.md).)

## Debts travel with rights

Operators must know, from the ledger alone, that a covered program has paid for the best-effort work beneath it. A table from handle to debt would cost a slot for each result.
But every operand already reads a right, so the debt went there: 80 bits for the amount and the program, in the loan, the grant's slot and the kept list.

- **A kept list holds only results.** If it could hold operands, a best-effort program could pass one on untouched. Its checkpoint would then clear the debt of work that nobody had done.
- **Of two debts on one right the smaller stays.** Otherwise anyone who may use a handle could grant it back with a debt that no quota can pay.
- **Debts add up along every path**, so work that is reached twice is charged twice, and a lattice of operations soon saturates. That only ever errs towards best effort.
- **Both tiers write the slot that records a payment.** If only the payer did, a transaction that was estimated with an empty bucket would lack 22,000 gas for each debt once the bucket
  had refilled. With 20 debts the tiers now differ by 0.4%, and for a pay batch by 1.7%. Burning gas to make them exactly equal would have cost every transaction about 35,000.

The grant's slot had no room for its counts of later grantors. They are now a list, and a later grantor moves up when the first revokes. That also keeps the
grantor who is charged for a read one whose grant still stands.

## A worker's lever on the firm's quota

Leaving advances unsponsored is not enough. The next pay builds on the balance, so it inherits their debts. Each advance built on the one before, and by my arithmetic 256 of them
would have come to about an hour of debt. That pay would be best effort, and through the totals so would everybody after it.

So nothing that a pay uses builds on more than the last advance. The remainder is taken in by a program of its own, and the balance is the balance before the advances plus what is owed.
Four requests between two pays are sponsored, and the most that a worker can cost the firm is under one core-second for each pay.

## Unsigned lists

A request shows the lists of its permanent grants, and does not sign them, so that a client can find a list after a denial without asking for a second signature. The price is that a
bad gateway can bring the request to an honest one without its lists. Joining by id would then have given the reader that copy's refusal, so the gateway screens such copies apart.

A kept list is invisible to `canUse`, which clients ask before they send a contract the carries of a sum. They now also accept that the contract granted them the sum, since only a holder can.

## Can the tests fail?

`BestEffort.t.sol` plays random programs, grants, loans, revocations, kept lists and checkpoints, and checks from the events alone that every operand is accounted for and that no
covered program underpaid. Five bugs were planted, one at a time, and it caught each: a recall, a loan and a second grant that each drop the debt, a best-effort program that
marks its parent as paid, and a debt that leaves out the work beneath it.
