# returned-key-leaves-its-spare-nothing: a former signer's spare got no tokens

**State:** fixed

**Found by.** An independent attack on the fixes.

**How it showed.** A wallet's signer became the plain owner, and named a spare, which got nothing.

**Cause.** It kept the void heir of a signer.

**Fix.** A key that takes over forgets that.

**Test.** `test_aHiredKeyThatSigns…` in `Recovery.t.sol`.
