# refused-advance-is-drawn: an advance that ran out of gas was called refused, and was then drawn

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** It exited 4 between its request and its settlement, which another account then sent.

**Cause.** The lack of gas was reported as a refusal, whatever had been sent.

**Fix.** Unless the contract itself refuses the settlement, the outcome is unknown.

**Test.** None yet. The bug's own script, which really spends the worker's ether, passes. A test whose proxy only claimed that there was no ether made the sender wait out its time-out instead, and so showed nothing.
