# upgrade-opens-a-helpers-tokens: the new code let a worker take the tokens of a friend who had once stood in

**State:** fixed

**Found by.** An independent test of the fix of [recovery-leaves-tokens](recovery-leaves-tokens.md), which had caused it.

**How it showed.** After the release, the worker's key called `recoverTokens` and got the friend's $9,000.

**Cause.** Recoveries under the earlier code counted, although naming a successor then gave it no tokens.

**Fix.** That of [hand-back-takes-anothers-pay](hand-back-takes-anothers-pay.md).

**Test.** `test_whoeverStandsIn…` in `Recovery.t.sol`.
