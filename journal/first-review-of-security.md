# An independent review of security

A reviewer who wrote none of the code read the contracts, the cipher, the protocol, the key node, gateway, scheduler and both clients'
verification, and the parts of the operator and the ledger that face outside, from commit `121fed3` on. Suspicions were then tried with a test, or against
a network of 4 operators and 4 key nodes on loopback. It is not an outside audit. Figures are single runs of a debug build on a busy machine.
This is its record, so names and defences are those of that time. Later reviews found [more](README.md#bugs), leaks among them.

**No way was found to read a value without the right, to make a wrong value pass, or to draw past a credit limit.** Every bug that was found
concerns availability, and several let a stranger with no account stop a node. What was accepted instead of fixed is in
[the threat model](../docs/threat-model.md#not-defended).

## Attacks that worked

Each of the reviewer's fixes comes with a test that fails without it, or makes an existing one pass.

| Attack | How it was tried | What was found | Fixed in |
|---|---|---|---|
| Ask, and never read the reply | 40,000 calls to an operator on one HTTP/2 connection with a closed window. `node/tests/crowding.rs` | Replies piled up without limit: 72 MB to 2,640 MB. Now 1,199 MB, and the caller is cut off. | `e1b205f` |
| Start uploads, and never end them | 600 bodies of 4 MB to a key node. Same tests | 57 MB to 3,270 MB, growing with every byte sent. Now 1,498 MB. | `e1b205f` |
| Take every place | 131,072 bare headers, 3.4 MB on one connection. Same tests | Everyone else got 503. Now the hog is cut off and they are served. | `e1b205f` |
| Stand ahead of the key nodes | 20,000 calls for endorsements queued at an operator. Same tests, for the mechanism | A ciphertext took 37 s and 44 s in two runs, past the key nodes' time-out. Now 0.02 s. Claims at a key node take turns too. | `38f1830` |
| Freeze every operator from a contract | A chain of 50,000 negations, with 2,000 links requested, fed to the scheduler. `scheduler/tests/engine/shortcuts.rs` | The chain was walked once for each request: 61 s for one block, with no job handed out. Walks now have a budget for each block. | `656ed55` |
| Exhaust the ledger with one call | A 4.5 KB batch of `eth_call`s that revert with 16 MB each. `ledger/tests/node/malformed.rs` | Errors did not count toward the reply's limit. The reply was 2 GB, and a full batch would ask for 33 GB. Now refused. | `0adffda` |
| The same with many calls | 16 batches at once, each just under the limit. `ledger/src/rpc/envelope.rs` | All were built: 5.5 GB. Now they share a budget, and 12 were refused. The peak was still 4.1 GB. | `f5822cb` |
| Fill a gateway with no grant | Many public handles, or replays from the ledger. `gateway/src/desk/tests/limits.rs` | Each was limited, but not their sum, so readers got no place. They now keep half. | `dba7412` |
| Block a worker's advance | False claims on its request id, from another address. `cli/tests/e2e/gateways.rs` | They used up the request's allowance of two a second. Each caller now has its own. | `d2b312e` |
| Stop the TypeScript SDK from one gateway | A checkpoint proof with an empty step. `sdk/test/network.test.ts` | `waitForHandle` threw instead of trying the next gateway. | `b1a7635` |
| Oversized bodies | `cli/tests/e2e/malformed.rs`, which failed during the review and was left unchanged | A node closed the connection unannounced, losing the caller's next call; a gateway said 400 for 413. | `6473749`, `0359b5e` |
| Fill an operator's memory with long inputs | By reading | The backlog was bounded by its count, though an input holds up to 8 KB: 16 GB at worst. Its author then bounded it by memory. | `3fdcb6f` |
| Replies that decode to far more than their size | By reading: 32 MB of empty entries from one operator or key node | Its author had found and bounded it meanwhile. | `55d49b5` |

## Attacks that did not

| Attack | How it was tried | What stops it |
|---|---|---|
| Replay a vote, checkpoint, request, answer or plaintext signature as another kind, or on another chain or deployment | New: `protocol/tests/replays.rs`, every pair. `Committees.t.sol` | Each has its own EIP-712 type, chain and contract. |
| Forge or replay a request, or swap its key | `Decryption.t.sol`; the gateway's `rejoin`, which skips the signature, by reading | The id hashes all of it, and shares are sealed to the signed key. |
| Count one signer twice | `Committees.t.sol`, `cipher/tests/threshold.rs`; the tally, recorder and both clients by reading | Ascending signers, low `s` only, one seat for each address, sets by index. |
| Pass a Merkle branch as a leaf, or prove against an unrecorded block | By reading, in Rust and TypeScript | Leaves and branches have prefixes, and nothing hashes to zero. |
| Read, use, revoke or brick another contract's handle | `Executor.t.sol`, `AccessList.t.sol`, `Payroll.t.sol` | Handles hash the caller, rights exist only on minted handles, and a grant belongs to its grantor. |
| Break a bound | `cipher/tests/inputs.rs`; the contract's rule for each operation compared with the cipher's | Every limb has a range proof, and no bound is too small. |
| Use key nodes as a decryption oracle | Copied, damaged and spliced inputs in `cipher/tests/inputs.rs`; false claims in `keynode/tests` | An input proves that its maker knows the randomness, so its shares tell the maker nothing. Claims are tested only for public handles. |
| Exploit a value left out of a Fiat-Shamir hash | By reading: each term of the input, share and dealing equations, traced to its transcript | None is missing. Weights are drawn after what they weigh, and the range verifier's factor after the whole input. |
| Cheat as a dealer: wrong shares, a copied dealing, a chosen key, a lower degree | `cipher/src/ceremony.rs`, `keynode/tests/ceremony.rs`; the last two by argument | Each dealer proves its secret, and all must confirm. Nine honest shares fix a dealer's whole polynomial. |
| Beat the credit limit | New: `Attacks.t.sol`, 64 histories of 40 moves that replay old inputs, checks and signatures across pays, new limits and rehiring. It fails if settlement skips the version | The split must add up, and every change voids what is pending. |
| Make an advance reveal a secret | `Advances.t.sol`, and by reading | A request names its headroom, and all three operands are the worker's own. |
| Spend a gateway's gas with no right | `cli/tests/e2e/gateways.rs` | Requests are screened first. Allowed ones can spend its budget: see the threat model. |
| Shift a value under valid shares, in either client | `client/tests`, `sdk/test`, and by reading | A share's proof hashes the ciphertext's digest. |
| Make a node panic | Noise at every port; each `expect` and index on a peer's path, by reading | None was found. |

## What remains unproved

- The proofs of knowledge, and their use with Bulletproofs, were checked by reading. There is no security proof, and libraries were not reviewed.
- The TypeScript range prover was not read. Rust's verifier accepts its proofs, which shows that they are right, not that they hide the amount.
- The web pages, TLS, the ledger's storage and the chain follower were not attacked, nor was anything timed for side channels.
- The decoders have property tests, but no coverage-guided fuzzing.
- Floods came from one address. Limits by address do nothing against many addresses, or behind a proxy that hides them.
- The accepted risks to availability were found by reading, and not measured.
