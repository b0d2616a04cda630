# registrar-named-as-its-own-key: key nodes could name the registrar's contract as its key, and then never another

**State:** fixed

**Found by.** An independent test of the fix of [registrar-cannot-be-replaced](registrar-cannot-be-replaced.md). No release had it.

**How it showed.** To take their word back, key nodes named what the network file calls `registrar`. Nobody held the key afterwards, and `quota registrar` said that it cannot be replaced.

**Cause.** The contract took its own address, and the command took a key that equals the contract for a plain registrar.

**Fix.** Both refuse that address, and the command names the present key. It tells a plain registrar by whether a contract answers.

**Cost.** None.

**Test.** `test_neitherNobodyNorTheContractItselfCanBeNamed` in `Registrar.t.sol`, and `parties_that_share_only_public_halves_run_a_payday_over_tls`.
