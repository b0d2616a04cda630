# stranger-spends-a-firms-quota: a stranger's deposits were charged to the employer's quota

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** After 110,000 wraps of $0, paying one worker took 463 of 600 core-seconds.

**Cause.** The pending sum came with its best-effort debt, which the firm's sponsored addition paid.

**Fix.** That of [stranger-stalls-payday](stranger-stalls-payday.md). What is left is bounded: taking in a secret transfer costs the firm one addition, and at most its input, where its sender has paid for a whole spend. A call takes at most 32.

**Test.** `test_anyNumberOfWraps…` in `Strangers.t.sol`.
