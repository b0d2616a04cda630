# The cipher: what each step costs, and why it is built so

2027-01-04. **Its proof for each handle is superseded by [one-proof](one-proof.md).**

**The problem.** At full rate each operator evaluates 5,625 operations a second with about 200 us of overhead to spend on each, every key node answers
2,000 requests a second, and a benchmark must verify and decode all those answers.

**The measurements** are medians from `cargo run --release -p veilpay-cipher --example costs`, on one core of a 32-core AMD EPYC that was busy with
other work. A payslip has 5 limbs.

| Step | us | Step | us |
|---|---|---|---|
| Encrypt and prove an input, 4 limbs | 5,553 | Key node: partial decryption, once for a handle | 220 |
| Verify an input | 998 | Key node: prove and seal, for each request | 136 |
| Add | 3 | Reader: open one sealed answer | 66 |
| Multiply 4 limbs by 2,200 | 16 | Reader: verify 9 shares as a batch, and combine | 1,059 |
| Fold 4 limbs | 10 | Reader: verify 9 shares one by one, not combined | 1,321 |
| Encode | 51 | Reader: decode a payslip (the first time: 8,394) | 112 |
| Decode from bytes | 43 | Decrypt and decode a total of 5,000 payslips | 3,144 |

## Decisions

**Multiply by double-and-add.** One point times a full scalar took 32 us, and the plain way needs 16 of those. Eight shared doublings take 16 us for the whole ciphertext.
The factor is public, so variable time leaks nothing.

**Encoding is the cost, not arithmetic.** An addition is 3 us between 43 us for each operand and 51 us for the result. So `Ciphertext` holds decoded points, for operators
to keep between dependent operations. The batched encoder, which is far cheaper, yields only the encodings of doubled points, and halving a stored point costs a
full multiplication. It does suit the decoder's tables, where both sides can be doubled.

**One proof for all limbs, with the request hashed last.** The limbs' weights then do not depend on the request, and a key node caches 220 of its 356 us for each handle.

**Batched verification gained less than hoped.** Nine proofs become one multiplication of 78 points, but 63 of those must first be decoded, and combining takes five more
multiplications. An answer costs its reader about 1.8 ms in all, or 3.5 cores at 2,000 a second. A failed batch falls back to single checks, which name every liar.

**The library's range verifier, plus a small check of our own.** Merging the two would save 12 of some 100 points, at the price of writing a Bulletproofs verifier.
An input is one operation in 27, so verifying comes to 37 us an operation as it is. The library wants randomness; it gets a hash of the whole input, so that operators cannot disagree.

**Decode outward from zero, with three table sizes.** A bound is a worst case, and real limbs are far smaller. The first table takes 8 ms to build, so a command that opens
one payslip does not pay for a firm's total. The worst legal limb, 2^42, took 4.7 s with the largest table.

**Key generation is written out, not taken from `frost-ristretto255`.** It is the same protocol, but here one message must hold every share, the dealer's own included,
under a proof bound to the network and attempt. That is one short file.

## Not adopted: AVX-512

`curve25519-dalek` 4 picks AVX2 at run time, with no compiler flags, but only for variable-base and multiscalar multiplication. Its AVX-512 code needs a nightly compiler.
Version 5 has it on stable, behind a `--cfg` flag. Two runs each, at a load average of 40:

| Backend | One multiplication (us) | 78 points (us) | Encode a point (us) |
|---|---|---|---|
| 4.1, serial | 45, 46 | 659, 661 | 4.3, 4.2 |
| 4.1, AVX2 (in use) | 34, 47 | 490, 608 | 4.2, 4.2 |
| 5.1, AVX2 | 47, 40 | 548, 486 | 4.4, 4.3 |
| 5.1, AVX-512 | 20, 19 | 291, 272 | 5.8, 4.3 |

That would halve the multiplications of key nodes and readers. It would do nothing for operators: encoding is no faster, and `bulletproofs` 5 is tied to version 4.
It would also mean two copies of the curve library and a build flag. It is the next step if key nodes or readers become the bottleneck.

## A wrong guess

With every default feature off, the crate was expected to build for `wasm32-unknown-unknown`. But `hpke` still pulls in `getrandom`, which refuses that target unless told
where entropy comes from. With its `custom` feature the crate compiles (checked with rustc 1.96 and `-Zbuild-std`; it has not been run there).
The pages [use TypeScript instead](browser-cryptography.md), so that setting was removed again.
