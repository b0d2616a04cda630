# absent-key-node: one key node that stays away at set-up keeps the key from being made

**State:** open

**Found by.** The project's own documents admitted it, and the independent reviews of b897c52 [listed it](../admitted-and-suspected.md).

**How it showed.** An independent review started a network without one key node, and there was no key after 180 s. The threat model admitted it. It breaks the promise that up to four key nodes that are down change nothing (R9).
Nothing is at stake yet, so the network can be deployed again without that node.

**Cause.** `KeyGeneration` wants a dealing and a confirmation from every key node. Only a node itself can tell whether the shares that were dealt to it are good.

**Fix.** None was tried, since it needs a new protocol: dealings that anyone can verify. Asking for fewer confirmations is no fix. Bad dealers could then give bad shares to the nodes that have not confirmed, and the key could be lost.

**Cost.** None.

**Test.** `test_theKeyIsMadeWhileOneKeyNodeIsAbsent`, in `contracts/test/KeyGeneration.t.sol`, is expected to fail.

**Attack.** There is no fix to attack. An independent review traced the test, which fails for the stated reason, with `DealingsMissing`.
