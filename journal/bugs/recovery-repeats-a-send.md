# recovery-repeats-a-send: after a recovery, a repeated send paid again

**State:** partly fixed

**Found by.** An independent test of the fix of [recovery-leaves-tokens](recovery-leaves-tokens.md), which had caused it.

**How it showed.** $1,200 was sent twice under one reference, once by each key.

**Cause.** The tokens followed the worker, and its references did not.

**Fix.** `veilpay token` refuses a reference that the hired key has used, if the firm is named. Without a firm, and in the SDK, references still count for each key, and so do those of a spare that was itself replaced.

**Test.** `e2e/clerks/gasless.rs`.
