# Curve arithmetic on eight lanes

2027-01-08. [The figures](../docs/figures.md#the-cipher) have the current costs.

## The problem

Key nodes, readers and operators all multiply many independent points, one after another. A study of `b170554` measured, in microseconds on Zen 5:

| One operation | `curve25519-dalek` 4 | The best crate | A prototype on 8 lanes of IFMA | Its roofline | On 4 lanes of AVX2 |
|---|---|---|---|---|---|
| A point times a secret | 25.1 | 13.9 | 3.2 | 1.8 | 19.6 |
| The base times a secret | 10.0 | 5.6 | 1.0 | 0.4 | 7.0 |
| Decompressing | 3.9 | 3.9 | 0.40 | 0.16 | 2.2 |
| X25519 | 42.9 | 19.4 | 3.6 | 1.8 | 21.7 |

## The options

| Option | Verdict |
|---|---|
| `curve25519-dalek` 5 | It uses vectors inside one point, and does nothing for decompressing or X25519. Its own IFMA code once gave wrong points. |
| Four lanes of AVX2 | Dropped: a key node's payslip went only from 303 to between 221 and 268. |
| **Eight lanes, in a crate of our own** | Chosen. The prototype took a key node's payslip from 301 to 44, and a reader's from 1,776 to 401. |

That puts the key share into our own arithmetic, and needs `unsafe` to call it. So types keep the limbs' bounds, with the argument in `field.rs`, and the compiler checks each sum.
Tests hold every function against `dalek` and check that secrets are wiped, and `make time-lanes` looks for a time that follows one. Key nodes stayed off the lanes until an independent review had found no flaw (`c470d5e0`).

## What each step gave

| Step | Gain |
|---|---|
| Adding and doubling in place (`3d6eac9c`) | A tenth of a product had gone to copying points. |
| Sealing eight answers at a time (`a92c6474`) | A lone payslip leaves most lanes empty. The cache of partial decryptions went, and the pools that spun between jobs. |
| A range prover of our own (`a97d26b8`) | An input went from 6.6 ms to 1.4, or 4.8 without IFMA. It makes the bytes that the `bulletproofs` crate does, from the same random numbers. |
