# deposit-leaves-a-key-idle: a former key that deposited or collected still counted as lost

**State:** fixed

**Found by.** An independent attack on the fixes. No release had it.

**How it showed.** A helper's repeat took $9,000 that the key itself had just deposited.

**Cause.** Only `applyPending` noted that a key was in use.

**Fix.** That of [upgrade-opens-a-key-in-use](upgrade-opens-a-key-in-use.md). And the token notes every movement, collection and request for an advance.

**Cost.** One more write in each of those, and a call of the token in the last two.

**Test.** `test_aKeyThatDeposits…` and `test_aKeyThatCollectsOrDraws…` in `Recovery.t.sol`.
