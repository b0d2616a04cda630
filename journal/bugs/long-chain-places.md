# long-chain-places: one sponsor could keep every other's long sum serial
**State:** fixed

**Found by.** The project's own documents admitted it, and the independent reviews of b897c52 [listed it](../admitted-and-suspected.md).

**How it showed.** In the engine, one sponsor requested every link of a chain of 5,000 negations. Another's sum of 5,000 terms then took 25 s on 32 slots, where its limit alone is 8 s.

**Cause.** All sponsors shared 256 places for chains that wait for a shortcut, and one budget of walking for each block, in the order of arrival.

**Fix.** Each sponsor has 256 places, and sponsors take turns at the budget. That alone gave 22 s, which showed a second fault: a shortcut that is made a block late finds the links already raised, and each job then ran through the skipped links before the next shortcut. A job now takes shortcuts first.

**Cost.** Up to 10 KB for each sponsor that has long chains waiting, and a sort of them in each block; unmeasured.

**Test.** `a_sponsor_that_requests_every_link_of_its_chain_does_not_keep_anothers_sum_serial` failed before the fix, and with only its first half, and passes now.

**Attack.** An independent review read for a way for one sponsor to take another's places or its turn, and found none. Each sponsor's shortest chain is walked before anyone's second. Many sponsors together can still use up a block's walk, which takes their quotas, or [a network where sponsors are free](free-sponsors.md). The helper that the older test now uses changes no assertion. This was only read.

**Commits.** ccb8a20.
