# Lanes without IFMA

2027-01-08. [The figures](../docs/figures.md#the-cipher) have the current costs.
All times here are microseconds of processor time on a busy Zen 5 machine, with the kind chosen by `VEILPAY_LANES`. Repeats differ by about a tenth.

## The problem

Most processors lack AVX-512 IFMA, and on them [`flood` was no better than in the release](cheaper-gateways.md#against-the-release-without-ifma).
A profile shows that `dalek` uses its AVX2 backend there, but only for products and sums. X25519, square roots and the base point's table stay serial, and take a third of a key node's time and half of a reader's.

## The options

| Option | Numbers |
|---|---|
| X25519 through `dalek`'s Edwards code, which has AVX2 | 37 for 47. That is 3% of a share and 6% of a reader. |
| Four lanes of ten 26-bit limbs | About 245 instructions for a product with its carry, by our count. [A prototype](eight-lanes.md) took a share only to between 221 and 268. It needs a second field, with its own bounds and points. |
| **Fused multiply-add on doubles** | 137 and 37 for the carry. It keeps the five limbs, so a backend brings only its product, and AVX-512F comes free. |

Signed limbs let two products share one rounding constant, so a pair takes nine instructions for ten. The shared files are compiled once for each backend, so no type has a parameter. The price is that a profile calls every hot function `compiled`.

| Median of three | `dalek` | AVX2 | AVX-512F | IFMA | IFMA before |
|---|---|---|---|---|---|
| A share of a payslip, in a batch of 8 | 342 | 133 | 83 | 45 | 46 |
| The same, alone | 304 | 301 | 265 | 142 | 142 |
| A share of a statement, in a batch of 8 | 2,243 | 1,131 | 581 | 346 | 374 |
| A reader opens a payslip | 1,343 | 676 | 530 | 307 | 338 |
| A reader opens a statement | 7,849 | 3,111 | 1,920 | 1,565 | 1,265 |
| Checking an input, in a batch of 48 | 433 | 204 | 160 | 95 | 98 |
| A real operator, for each operation (one rush of 15 s at `--scale=0.1`) | 121 | 55 | | 50 | |

On an EPYC that has only AVX2, one run took a share from 349 to 147, a payslip's reader from 1,741 to 792, and a statement's from 10,166 to 3,653.

**A lone share gains nothing,** since most of its lanes are empty. A key node gains once it is busy.

Three short floods of 1,000 old values a second, on nine shared cores, had no violation. They cannot compare the kinds, since other work took the cores.

| In order | Old value, p99 in seconds |
|---|---|
| AVX2, with a lying key node, one gateway that stalls, and the other two killed for a while | 8.5 |
| `dalek` | 8.2 |
| AVX2, while the load average rose to 880 | 68 |

An independent review derived the bounds again, tried all products of extreme limbs, and read the machine code. It found one load that was masked by a secret's sign, which is cured.

## The roofline

A share takes about 990,000 vector instructions with AVX2, without moves. This thread does 13.9 billion a second, which gives 71, so we are 1.9 times above it. Sixteen registers are too few: a product has 75 moves beside its 137.

| Step, by itself | A secret product: AVX2 | AVX-512F | |
|---|---|---|---|
| The first version | 16.7 | 7.4 | Two fifths of an addition were moves. The compiler began all of a product at once, and multiplied by 19 in halves. |
| Holding each partial sum in a register (`pinned`) | 13.1 | 5.7 | Kept. |
| Inlining every product (`5d9c8627`) | 11.6 to 13.7 | 5.9 to 5.1 | Dropped, though X25519 gained 15%. We guess that the loop outgrows the cache of decoded instructions, which is smaller on older processors. |

## The reader's 650 is missed

In a flood of 2,000 a second on 16 cores with IFMA, a profile of `567860a9` gives 970 for an old value.

| The lanes | Hashes, scalars and the rest of verifying | Signing | The kernel, mostly waking threads | The allocator | HTTP/2, the runtime and the benchmark's records |
|---|---|---|---|---|---|
| 270 | 170 | 35 | 170 | 100 | 225 |

So the cryptography alone takes 475, and no function takes over 7%. Three ways to cut it were built, and none is kept.

| Trial | A payslip's reader: IFMA | AVX2 |
|---|---|---|
| Sliding windows, with any lane taking any digit (`21a0ada7`) | 307 to 368 | 676 to 625 |
| One start of the transcript for all nine proofs (`5d9c8627`) | 282 to 275 | 688 to 657 |
| On top of that, short scalars side by side (the same commit) | 275 to 272 | 657 to 646 |

Verifying several people's reads together would fill the lanes and save wake-ups, but only in the benchmark. Decoding in the job that verifies would save two wake-ups, but the reader must hang up before it decodes.

### The rest of a read

Three shards of one run each had another program, and 1,000 old values a second on the same six cores. The figures are microseconds for a read, in three windows of 8 s.

| Each on top of the last | | Switches of thread |
|---|---|---|
| Before | 906, 952, 975 | 9.6 |
| The flood on half as many threads | 884, 929, 964 | 9.6 |
| The history's writer is not woken for each record, and a read allocates no room for calls to the ledger (not timed apart) | 875, 915, 931 | 7.1 |

So that gained 4%, and **650 stays missed.** Run in turn at 2,000 a second, the three gave 895, 610 and 879, and I nearly believed the 610. But the lanes' unchanged code took 292, 214 and 307 in those runs: the host's speed varies by more than the gap.
Verifying and decoding are 55% of a read, HTTP/2 with signing and the benchmark's own work 28%, and the kernel 17%.

## `payday-local`'s old values

They took 0.77 s at p99 in [one run](../results/567860a9/payday-local.json), against 0.5. Its processes together used up to 28 of the 32 cores, as a mean over 6 s, and most readers waited in just those steps, at 84 and 144 s.
A block's statements all open in one moment, so the machine was probably full then. The benchmark's own tasks waited up to 0.29 s. That is read from the report, and no run has tested it.
