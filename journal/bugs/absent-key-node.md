# absent-key-node: one key node that stays away at set-up keeps the key from being made

**State:** fixed

**Found by.** The project's own documents admitted it, and the independent reviews of b897c52 [listed it](../admitted-and-suspected.md).

**How it showed.** An independent review started a network without one key node, and there was no key after 180 s. The threat model admitted it. It breaks the promise that up to four key nodes that are down change nothing (R9).
Nothing is at stake yet, so the network can be deployed again without that node.

**Cause.** `KeyGeneration` wants a dealing and a confirmation from every key node. Only a node itself can tell whether the shares that were dealt to it are good.

**Fix.** Anyone can verify a dealing, and every seat is dealt to whether it is present or not. So nine suffice. See [changing-committees](../changing-committees.md).
Asking for fewer confirmations alone would have been no fix. Bad dealers could then give bad shares to the nodes that have not confirmed, and the key could be lost.

**Cost.** A dealing has 25,040 bytes, and a committee at most 32 key nodes.

**Test.** `test_theKeyIsMadeWhileFourKeyNodesAreAbsentAndThenNothingChanges`, in `contracts/test/Ceremonies.t.sol`, takes the place of the test that was expected to fail.
`the_key_is_made_without_an_absent_key_node_which_later_finds_its_share`, in `nodes/keynode/tests/ceremony.rs`, has real nodes.

**Attack.** None yet.
