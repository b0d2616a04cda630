# stranger-backlog: key nodes answered a stranger's old requests too slowly for the audit to pass

**State:** fixed

**Found by.** The check of the promises (the audit, seeds 51100 and 51101).

**How it showed.** An independent review played the audit on seeds 51100 and 51101. Both failed `recovers` with "gave up waiting for every answer", although the machine was quiet by the end of that wait.
The audit's intruder asks every key node for every request as a stranger, in about 580 blocks, and the audit gives what is left 120 s. In that time no key node gave it shares for more than about 1.5 blocks a second.
No answer was wrong, and the users' reads through gateways were all answered. Only a caller that asks key nodes directly, for requests in many old blocks, waits like this.

**Cause.** The fix of [stranger-loads-blocks](stranger-loads-blocks.md) put all strangers' reads of old blocks under one budget. That bounded the reads under way, as was meant, but also cut their pace from six blocks a second to two, however small the blocks are.

**Fix.** Strangers have two blocks a second in each class again, as at b897c52. They still have one read under way in all, which is what bounds memory, and a block's size is charged to all three classes.
A first try gave them six a second in one budget. An older test holds one class to two, so that was dropped.

**Cost.** Sizes were rounded down, so this fix tripled what strangers could have read in blocks of under 2 MB. That is [block-size-rounds-down](block-size-rounds-down.md), which is fixed.

**Test.** `a_strangers_requests_in_many_small_old_blocks_are_answered_within_the_audits_wait`, in `nodes/keynode/tests/machine/memory.rs`. The review wrote it, and 325 of its 580 requests still waited before the fix.
The audit's seed 51101 was played once more with the fix, and kept `recovers`. It failed another check: see [the record](../checks-of-the-first-release.md#the-latest-check).

**Attack.** An independent review only read it. It found one read at a time, no leak of that place, and no change to gateways' budgets, and it pointed out the rounding.
It also saw, in code older than this fix, that a stranger's oldest stream can take all strangers' reads of old blocks. That was not shown by a run.
A second independent review ran both, and both were real: [block-size-rounds-down](block-size-rounds-down.md) and [oldest-stream-takes-all](oldest-stream-takes-all.md). With those fixed, this fix's test still passes.
It read the rest for a read that fails, a stream that leaves during its read, and a stranger who changes class to use a budget that has been idle. The last gains one burst of 16 blocks in each class, as before the fix. Nothing else broke.

**Commits.** 05fdad5.
