# Payroll in the browser

2027-01-08

## The problem

On the pages of `b170554`, paying 2,000 workers took 180 s and 134 wallet approvals. Raises, dismissals and deposits were not there at all. Every rule was written in Rust and again in TypeScript, 2,325 lines of it, so each bug was fixed twice.

## Where the rules run

| Option | For | Against |
|---|---|---|
| Port the new client to TypeScript | No download | A third copy of the rules. |
| State machines in Rust, driven from TypeScript | No async in the module | The old client had 311 `.await`s to turn inside out. |
| **The async Rust client over a host, as WebAssembly** | One copy. The page has only markup and plumbing. | The module has 2.3 MB, and a worker loads it too. |

The first two were not built.

## Who sends

A wallet asks for each transaction, so 63 batches cannot come from it. The contract takes one signature for all steps, and lets anyone send them.

| Option | Why not |
|---|---|
| A relayer on the network | It needs somebody to pay strangers' gas, and a limit on them. A worker without gas still needs it. |
| A random key for each tab | Its gas is lost with the tab, unless the key is stored. |
| **The reader key, which is derived at sign-in** | Chosen. Any browser finds its gas again, and the contract lets it do the chores that need no approval. |

Two tabs of one employer share its nonce. One of them then gets an unknown outcome, and nothing is done twice.

The first sender waited for each transaction's receipt, with at most 64 not final. That is three calls a transaction each half second, and a transaction that the ledger forgot stopped the run for a minute and then failed it.
It now watches the nonce at the head and at the final block, counts only those in no block against the 64, and sends them again after five idle seconds.

## Closing the tab

Keeping the signed steps in the browser would let a new tab go on without the file. But it would break "nothing is stored", and would not help in another browser. Choosing the file again costs one more approval, and only encrypts the rest.
So nothing is kept, and the totals list who still lacks pay.

## What the old pages' tests found in the new ones

The first version passed its own story. Reading each old test against it showed five lessons that it had lost. Each now has a test in `apps/web/test/new-firm-*.test.ts` or `stale.test.ts`.

- A salary that was raised after the review was paid unseen, since preparing read the terms anew. The command line had the same bug.
- A refusal was believed from a gas estimate, which may rest on a block that is then dropped.
- A worker who declined the settlement of an advance was told just that, though anyone can still settle it.
- A worker who was unsure of an advance from the command line could draw a second without a question.
- After a move, a revocation left the outsider its grants in the old firm.

A sixth is new. The reader follows from a signature, so a wallet that signs differently each time would create a firm whose names and figures nobody can open again. The page has it sign twice first.
