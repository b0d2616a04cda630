# slow-ledger-start: a key node whose ledger answers slowly keeps starting over, and never gets its key

**State:** fixed

**Found by.** The check of the promises (`storm`, seed 51008).

**How it showed.** In `storm`, seed 51008, on a machine with a load average of 400, six restarted key nodes took 62 to 96 s to get ready, and nothing was decrypted for a minute.
The slowest logged "the ledger does not have what was asked for", and began again. It breaks R13 and B13 for as long as the ledger stays slow.

**Cause.** At its start a key node made eight calls one after another. Four named one head and two named one final block, and the bundled ledger keeps state only from 8 blocks before the finalized one.
So if a call takes about four blocks, the state is gone before the last one is made, although each call is well within its time-out of 12 s.

**Fix.** A key node first asks whether the key is active at the final block. If so it reads the attempt and the dealings, each at the block that is final by then, since none of that can change any more.
While the key is still being made, four calls name one head as before.

**Cost.** None.

**Test.** `a_key_node_gets_to_the_dealings_although_each_call_takes_five_blocks`. It was written by the review that found the bug, and failed before the fix.

**Attack.** An independent review looked for a false alarm from a stale backend, which would name an earlier, failed attempt after the node has read the active key. It held: each call is pinned to the hash of the newest final block that the node has heard of. `a_backend_that_is_still_at_a_failed_attempt…` plays that, and raises the alarm if the attempt is read through a client without that memory.

**Commits.** 34ba37b.
