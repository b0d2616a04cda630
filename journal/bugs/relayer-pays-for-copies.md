# relayer-pays-for-copies: the relayer paid for copies of a call

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** Copies that arrived as a call landed were sent, reverted and charged to the worker.

**Cause.** It simulated a call before it took the worker's turn.

**Fix.** It simulates again once it has the turn, and charges only then.

**Test.** The test of `turns.rs`, and "the relayer pays once…" in `new-firm-guards.test.ts`. Neither forces the race: only the bug's own script, with four threads, met it.
