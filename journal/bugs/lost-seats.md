# lost-seats: a key node's seat cannot be replaced, and after five are lost nothing can be opened

**State:** open

**Found by.** The project's own documents admitted it, and the independent reviews of b897c52 [listed it](../admitted-and-suspected.md).

**How it showed.** The threat model admitted it. If five key nodes lose their identity keys and every backup, eight shares remain, and nine are needed. The losses may be years apart, since no seat can be filled again in between.
A stolen identity likewise stays hostile for good. A lost disk alone loses nothing, since the share is rebuilt from the identity and the ledger.

**Cause.** The committee is fixed, and nothing is dealt again once the key is active.

**Fix.** None was tried. After the fifth loss none is possible: code that opened a value with eight shares would break the promise that nine are needed (B7).
Before it, the others could deal new shares of the same key to a new committee. That is a new protocol.

**Cost.** None.

**Test.** `test_theOthersCanDealNewSharesWhenASeatIsLost`, in `contracts/test/KeyGeneration.t.sol`, is expected to fail. It shows only that the first step of any replacement is refused. `eight_shares_open_nothing_and_the_ninth_does` shows the rest.

**Attack.** There is no fix to attack. An independent review traced the test, which fails for the stated reason, with `AlreadyActive`.
