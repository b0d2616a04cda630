# hand-back-takes-anothers-pay: a helper who handed one worker back lost everybody's tokens

**State:** fixed

**Found by.** An independent test of the fix of [recovery-leaves-tokens](recovery-leaves-tokens.md), which had caused it.

**How it showed.** A helper with $900 recovered two workers. The first one's new key got $7,900, and the second nothing.

**Cause.** Any key that had recovered a worker counted as that worker's own, unless it looked like a stand-in. A helper whose tokens were all pending did not.

**Fix.** Only the key that was hired hands its tokens over, and the guessing is deleted.

**Cost.** A helper must send each worker its tokens. A spare that is lost in turn keeps what it holds, as under 0.2.0.

**Test.** `test_aHelperOfTwoWorkers…` and `test_whoeverStandsIn…` in `Recovery.t.sol`.
