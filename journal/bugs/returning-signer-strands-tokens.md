# returning-signer-strands-tokens: a wallet's tokens stopped following it once a signer came back

**State:** fixed

**Found by.** An independent test of the fix of [recovery-leaves-tokens](recovery-leaves-tokens.md), which had caused it.

**How it showed.** The second signer got $0 of $2,500.

**Cause.** A key that had once been in use again stayed so, even after it had become the reader again.

**Fix.** That of [spare-empties-a-key-in-use](spare-empties-a-key-in-use.md).

**Test.** `test_aSignerThatReturns…` in `Recovery.t.sol`.
