# recovery-repeats-a-send: after a recovery, a repeated send paid again

**State:** fixed

**Found by.** An independent test of the fix of [recovery-leaves-tokens](recovery-leaves-tokens.md), which had caused it.

**How it showed.** $1,200 was sent twice under one reference, once by each key.

**Cause.** The tokens followed the worker, and its references did not.

**Fix.** The token records whose tokens an account has taken over, and refuses every reference that those keys had used by then. Both clients say which key it was. That replaces a check in the command line, which needed the firm's address.
What a former key does after the handover does not count. Otherwise a thief who has it could use up each reference while its spend is open.

**Cost.** One more read of storage for each movement. Only an account's last eight former keys count.

**Test.** `test_aUsedReferenceFollowsTheTokens…` in `Recovery.t.sol`, `where-money-goes.test.ts` for the SDK, and `e2e/clerks/gasless.rs`.
