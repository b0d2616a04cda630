# stranger-backlog: key nodes answer a stranger's old requests too slowly for the audit to pass

**State:** open

**How it showed.** An independent review played the audit on seeds 51100 and 51101. Both failed `recovers` with "gave up waiting for every answer", although the machine was quiet by the end of that wait.
The audit's intruder asks every key node for every request as a stranger, in about 580 blocks, and the audit gives what is left 120 s. In that time no key node gave it shares for more than about 1.5 blocks a second.
No answer was wrong, and the users' reads through gateways were all answered. Only a caller that asks key nodes directly, for requests in many old blocks, waits like this.

**Cause.** The fix of [stranger-loads-blocks](bug-stranger-loads-blocks.md) put all strangers' reads of old blocks under one budget. That bounded the reads under way, as was meant, but also cut their pace from six blocks a second to two, however small the blocks are.

**Fix.** None was tried. One read at a time is what bounds memory, so `OTHERS_BLOCKS_PER_S` could be six if large blocks were charged three times as much. The audit would then have to be played again.

**Cost.** None.

**Test.** `a_strangers_requests_in_many_small_old_blocks_are_answered_within_the_audits_wait`, in `crates/keynode/tests/machine/memory.rs`, is expected to fail: 325 of its 580 requests still wait.
With a budget for each class, as before that fix, none does. The audit was not played with that change.

**Attack.** There is no fix to attack.
