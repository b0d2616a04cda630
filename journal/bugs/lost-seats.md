# lost-seats: a key node's seat cannot be replaced, and after five are lost nothing can be opened

**State:** fixed

**Found by.** The project's own documents admitted it, and the independent reviews of b897c52 [listed it](../admitted-and-suspected.md).

**How it showed.** The threat model admitted it. If five key nodes lose their identity keys and every backup, eight shares remain, and nine are needed. The losses may be years apart, since no seat can be filled again in between.
A stolen identity likewise stays hostile for good. A lost disk alone loses nothing, since the share is rebuilt from the identity and the ledger.

**Cause.** The committee is fixed, and nothing is dealt again once the key is active.

**Fix.** Nine key nodes give the seat to a newcomer, and deal new shares of the same key. See [changing-committees](../changing-committees.md).
After the fifth loss no fix is possible: code that opened a value with eight shares would break the promise that nine are needed (B7).

**Cost.** Nine key nodes can now also change the members and the code.

**Test.** `test_theOthersCanDealNewSharesWhenFourSeatsAreLost`, in `contracts/test/Ceremonies.t.sol`, takes the place of the test that was expected to fail.
`members_come_and_go_while_a_client_that_never_reconnects_computes_and_reads`, in `apps/cli/tests/e2e/committees.rs`, replaces a dead key node on a running network.

**Attack.** None yet.
