# stranger-buries-credits: a stranger could bury anybody's pending money

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** 34 credits of $0 with very wide bounds made every spend send useless transactions until it timed out.

**Cause.** Credits were taken only from the top, until the balance's bound was full, and no client noticed that nothing moved.

**Fix.** The owner picks its credits, the largest first. If its own balance is too wide for the next, both clients spend zero, which leaves a fresh one. See [the decision](../credits-apart.md).

**Test.** The tests of `pick` in `apps/token/src/credits.rs`, and `test_anAccountThatStrangersFilled…` in `Token.t.sol`.
