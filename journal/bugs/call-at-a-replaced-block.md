# call-at-a-replaced-block: a backend on another fork could have answered a key node's access check
**State:** fixed

**Found by.** Running b170554 on ethrex 24. At a replaced block's hash it answers `eth_call` from the replacement, even with `requireCanonical`. No wrong answer was seen.

**How it showed.** Behind a balancer, such a backend may know the final block and yet follow another fork. A grant that exists only on that fork would then pass for final, and release shares.

**Cause.** A header is checked against the hash that was asked for. A call's result has nothing to check.

**Fix.** Key nodes and gateways make their checks inside `CallProbe`, a constructor that is never deployed. It returns the block's number, its parent's hash and its time beside the results.
An answer from another block counts as a missing block, so the call is repeated, and reaches another backend. No deployed contract changes.

| Other options | Why not |
|---|---|
| Ask for the header at that height in the same batch | A balancer may split a batch. |
| Call at the child block, where the EVM knows the final block's own hash | The child's state is not final. |
| `eth_getProof` against the state root | The bundled ledger has no state trie, and the access rules would be written twice. |
| Override code with the call's third parameter | Not every client has it. |

**What is left.** The EVM cannot see its own block's hash. So two blocks with the same parent and the same time look alike. On Ethereum that takes a proposer who signs two blocks for a slot.
The bundled ledger does look blocks up by their hash. It was [fixed later](call-at-a-twin-block.md).

Clients still make plain calls. They release nothing, and ask only at the head, whose header comes from the same backends. They believe a denial only if it also holds in a higher block.

**Cost.** A constructor may return 24 KiB, so a check of over 92 payslips is several calls at once. A key node reads one more header for each block at which it checks.

**Test.** `a_key_node_takes_no_verdict_from_another_block_than_it_named` has a real key node behind an endpoint that answers every call from its head. Without the comparison the node answers at once.
`access_checks_of_any_size_agree_with_plain_calls_and_handles_are_derived_anew` holds the limits on size.

**Attack.** An independent review found no node's check outside the probe, and by reading, nothing beyond the two blocks that look alike.
