# cosigner-takes-a-signers-savings: a wallet's next signer took what a former one had saved since

**State:** fixed

**Found by.** An independent test of the fix of [recovery-leaves-tokens](recovery-leaves-tokens.md), which had caused it.

**How it showed.** A signer had given `--with-tokens`. After leaving the wallet it deposited $9,000 of its own, and the next signer fetched what was left.

**Cause.** That of [spare-empties-a-key-in-use](spare-empties-a-key-in-use.md). Nor could a key that had left take its declaration back.

**Fix.** The same, and a former key may call `declareKey` to take it back.

**Test.** `test_aSignerThatReturns…` in `Recovery.t.sol`.

