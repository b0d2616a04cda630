# Cryptography in the browser

2027-01-04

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

## A payslip within a second

Direct reads removed the wait for finality, which had hidden the browser's share of the time. The aim was an old payslip's net pay within a second of one
wallet approval, and all its lines within three.

### One approval for two requests

The net pay needs a request of its own: in a rush, operators and key nodes serve it long before the other amounts. But each request took a signature.

| Option | Verdict |
|---|---|
| One request, with the net pay opened first in the browser | Fine for an old payslip. A new one waits for its slowest amount, which is the very fault. |
| Two signatures | Two questions from the wallet for one payslip. |
| The wallet empowers a session key | The page could then read values that the wallet never showed. |
| One request, and an unsigned choice of the handles to answer now | One id would have many answers. Every pool, answer signature and record is keyed by that id. |
| **One signature on a pair of requests** | Chosen. Each half remains an ordinary request, so only the three places that check a reader's signature changed. The wallet shows every handle. |

These were weighed, not built. A pair and not a list, because it keeps the signature a fixed size, and nothing needs more. The ledger accepts it too, so a
client still need not know which way a request will go. It also halves the questions for long lists of handles.

The page used to open the credit headroom along with a payslip, to save a second wait of 7 s. It no longer does: the headroom can be newer than the payslip,
and an old payslip's lines would then wait for it.

### Where the time went

We expected the 9 x 12 share proofs, and the threads' start. So the threads now start, build their tables and run the arithmetic once at sign-in.
A timeline then showed a larger cost that we had not thought of. The page's own thread checked the key nodes' 20 signatures and unsealed their answers, for
both requests in turns, after first fetching the code for it. That now runs on the threads too, with the net pay's jobs ahead of the others.

Four fresh profiles each, with 13 key nodes, at a load of 140 to 180 on 32 cores:

| Milliseconds | On the page's thread | On the Web Workers |
|---|---|---|
| From the net pay's reply to the first check of shares | 176 to 262 | 60 to 88 |
| From the approval to the net pay | 471 to 613 | 226 to 274 |
| From the approval to all lines | 730 to 824 | 390 to 421 |

The warm-up at sign-in was not measured by itself. The Rust client checks a signature only to name a liar. We check each at once, so that no gateway can
fill a key node's place with a forgery.

### The result

`npm run measure`, on the full network with one-second blocks, no pad and the `dev` build, all on one machine with no network delay. That machine was
busy with other work: its load was 200 to 230 on 32 cores for the first table, and 260 to 510 for the second. Each figure is the median of 11 runs, with their range.

An old payslip in a fresh Chromium profile, from the one approval, which the wallet gives after a second:

| Gateways | Net pay, ms | All lines, ms |
|---|---|---|
| Three honest | 185 (161 to 252) | 300 (263 to 445) |
| The first two silent | 824 (776 to 862) | 928 (898 to 968) |

A new client's first read of an old value, in Node:

| The first two gateways | ms |
|---|---|
| Honest | 139 (95 to 178) |
| Silent | 746 (713 to 787) |
| Stalling: they pass the request on, and say "computing" | 697 (683 to 774) |
| Lying: they spoil every share | 233 (173 to 253) |
| Acknowledging, and never passing it on | 737 (711 to 759) |

A real network adds two round trips to the first call of a gateway, for the browser's CORS question and the call, beside setting up the connection.
Not measured: a phone, a new payslip in a rush through the browser, and the time that bad gateways cost on the ledger way, where only the outcome is tested.

## What makes it fast enough

- The inner-product argument folds weights on the original generators, not the generators themselves, so every point of a proof comes from one precomputed table.
- The 18 equations of 9 shares are checked as one. Shares are checked singly only to name a liar.
- The search for a limb never encodes a ristretto point, which takes a square root. It compares four times the Edwards point, normalized 64 at a time.

None of these was measured against its plain form.

## What it costs

- Big integers in JavaScript are not constant time. Secret digits and their randomness use the library's fixed-sequence multiplication; blinding vectors use a variable-time one.
- A limb near the bound of 2^42 takes far longer to decode than in Rust. Only the `fold` of a large value gets there.
- At 74 ms an input, a firm of 5,000 needs about a minute and a half of four cores for a run (worked out, not measured). Such a firm should use the command line.
