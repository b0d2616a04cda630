# Cryptography in the browser

## The problem

An employer proves one input for each worker in each run, and a worker verifies 9 shares for each of the 14 handles that a payslip page opens.
That has to happen in a browser without freezing it, and a fresh machine has to build it with `make`.

## The choice: TypeScript on `@noble/curves`, not the Rust crate as WebAssembly

WebAssembly was not built here, so there is no figure of ours for it. The design's prototype had it about twice as fast (64 ms against 120 ms for a value).
It lost on set-up: our Rust toolchain has no wasm target, so the build would need a second Rust from the system's packages, as root, and `-Zbuild-std`, for everyone who wants the pages.
The TypeScript costs some 700 lines (Merlin, a Bulletproofs prover, HPKE's receiving half, share proofs, decoding), and in exchange is a second implementation of [the cipher](../docs/cipher.md).
Rust accepted its proofs at all eight widths on the first attempt, and the operators now do so in every test run.

## Measured

One thread of a shared 32-core machine. "First" includes building tables; the median is of 15.

| | Node 20: first | median | Chromium 156, on a Web Worker: first | median |
|---|---|---|---|---|
| Prove an input of 4 limbs | 187 ms | 74 ms | 256 ms | 62 ms |
| Prove an input of 8 limbs | 204 ms | 136 ms | 146 ms | 104 ms |
| Verify 9 shares of 5 limbs, combine, decode | 55 ms | 35 ms | 53 ms | 30 ms |

Decoding alone, single runs with the table growing from one to the next: 0.15 s for a limb near 2^26, 1.2 s near 2^32 and 8.7 s near 2^38. A payslip's limbs are below 2^16.

In Chromium, on the full network with 1 s blocks (one run at a tenth of the pad; one at a fifth, with two operators and two key nodes down):

- A payslip took 7.3 s and 7.1 s from the click, of which 0.3 s and 0.2 s were verifying and decoding its 12 handles on four Web Workers. Nearly all the rest is the wait for finality, so twice the speed would not be noticed.
- While 40 workers were hired and 44 paid, the page's own thread had no task over 50 ms in the first run, and one of 77 ms in the second.

No phone was measured.

## What makes it fast enough

- The inner-product argument folds weights on the original generators, not the generators themselves, so every point of a proof comes from one precomputed table.
- The 18 equations of 9 shares are checked as one. Shares are checked singly only to name a liar.
- The search for a limb never encodes a ristretto point, which takes a square root. It compares four times the Edwards point, normalized 64 at a time.

None of these was measured against its plain form.

## What it costs

- Big integers in JavaScript are not constant time. Secret digits and their randomness use the library's fixed-sequence multiplication; blinding vectors use a variable-time one.
- A limb near the bound of 2^42 takes far longer to decode than in Rust. Only the `fold` of a large value gets there.
- At 74 ms an input, a firm of 5,000 needs about a minute and a half of four cores for a run (worked out, not measured). Such a firm should use the command line.
