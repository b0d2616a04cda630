# One proof for a request

2027-01-04

A key node proved each handle by itself, so a statement of 14 values cost it 14 proofs and its reader 126. On a machine that is short of cores, that time
comes out of everybody's payslip. [docs/cipher.md](../docs/cipher.md#shares) has the format that replaced it.

## What each step gave

Microseconds of thread CPU time for a payslip / a statement, from `cargo run --release -p veilpay-cipher --example costs`: the best of three medians, on a busy machine.
Each row adds to the one before. The signatures on requests and answers are not included.

| | Key node | Reader |
|---|---|---|
| A proof for each handle | 327 / 3,620 | 1,650 / 17,240 |
| One proof for the request | 323 / 2,760 | 1,660 / 13,030 |
| Nodes decode only the hints | 313 / 2,490 | 1,630 / 12,800 |
| Partial decryptions are encoded as a batch | 292 / 2,280 | 1,610 / 12,530 |
| Short integer Lagrange coefficients | 297 / 2,310 | 1,580 / 12,020 |
| A table of 2^16, with fingerprints that need no second check | 291 / 2,290 | 1,470 / 9,730 |
| Up to three high limbs are folded | **243 / 1,680** | **1,220 / 7,170** |

The second row was made by adding the needless decoding back, which a reader then does twice; the third row's gain for the reader is only that.
In TypeScript, verifying and decoding the test vectors fell from 83 ms for three values to 59 ms for four.

Two things got dearer. A node that has kept a payslip's partial decryptions now takes 154 µs where it took 115, because the weights hash the whole request and their sum
cannot be kept. For a statement the same figure fell from 680 to 280. And a process's first read builds a table for 40 ms, where it took 5.

We expected more of the short coefficients. The library doubles 256 times however short the scalars are, so they save only additions.
They come from multiplying by 12!, with the table built on that multiple of `G`, so that nothing has to be divided afterwards.

`curve25519-dalek` 5 was not tried. The newest `bulletproofs` needs version 4, so the cipher would hold two copies of the curve, with types that do not mix.

## How far to fold

Folding saves work on both sides, but the reader's search grows 256 times as wide with each limb.

| Option | Verdict |
|---|---|
| Always fold from the third limb up, bound the search, and ask again unfolded if it fails | This was the plan. But the second request tells gateways and key nodes that the amount is above a known threshold. It also asks the wallet twice, and on the ledger waits for finality twice. |
| Fold as far as the handle's public bound allows | **Chosen.** At most three limbs, and never beyond a bound of 2^36. Nothing depends on the value, and there is no second request. |

A net pay folds three limbs, sums over a year fold two or three, and the totals of the largest firms fold two or none. The price is paid by a value that really
is near a folded bound of 2^36, such as a sum of thousands of numbers that fill their width: a browser then searches for seconds. Payroll's amounts are far from it.

**Can a fold decode to a wrong value?** No. The proofs show that the point is `T·G` for `T = Σ 256^i m_i` over the folded limbs, and the range proofs and the handle's bound keep `|T|` within 2^36.
Two integers that small are equal if they are equal in the group. The limbs may differ in sign, and `T` may have many ways of being written, but all give one value.
The fold is signed, and hashed into each proof, so a node that folds otherwise is named like any other liar.

## What must still be checked

[`shortcuts.rs`](../crates/cipher/src/shortcuts.rs) carries out the attack on each of four shortcuts: trusting a result that decodes, trusting ten shares that agree, weights that a node knows
before it has chosen its partial decryptions, and a proof with one equation. Six bugs were planted by hand, and each failed those tests: no check at all, weights shared by all nodes,
a node's own weights drawn too early, either equation dropped, and the two equations added with one weight.

## The size of an answer

A statement's sealed share fell from 3,600 to 1,584 bytes. Its ciphertexts are still 4,416, and all 13 nodes repeat them. The reader needs one whole copy, since the proof hashes their digests.
Sending folded ciphertexts would save under a third, and nobody could then hold an answer to the digest that operators voted on. But an answer's signature covers only the digests,
so a link between nodes can leave out copies that its receiver has, with no change to the cryptography.

## The SDK's queue

Reads were offered at 1.4 times what the threads could open, on a simulated clock (`sdk/test/engine.test.ts`). About 71% can open.

| Order of jobs | Opened with 1 thread / 4 |
|---|---|
| By arrival | 4% / 19% |
| By arrival, dropping the jobs of callers who gave up | 4% / 19% |
| Newest first once somebody has given up | 3% / 15% |
| That, but a read that has begun goes first | **72% / 73%** |

We had guessed that dropping would be enough. It is not: the oldest read starts just before its deadline, and is dropped halfway. Newest first alone fails too, as each read is overtaken by the next.
