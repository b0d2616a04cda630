# slow-ledger-answers-no-read: key nodes behind a slow ledger were ready, and answered no read of an old value

**State:** fixed

**Found by.** An independent test of the fix of [key-node-never-ready](key-node-never-ready.md).

**How it showed.** With blocks of 150 ms, key nodes got each reply of the ledger 400 ms late. `payroll treasury` had no answer in 60 s, while `status` exited 0, against promise D4.

**Cause.** A key node checks an old grant at its own finalized block. It serves while it is up to 32 blocks behind, and the bundled ledger keeps the state of only 8 final ones. Each check failed for 11 s, and was begun again.

**Fix.** If the ledger says that it lacks that state, its own finalized block answers. A permanent grant holds for good, so any final block may show it. The answer names that later block, and waits until the node holds it final.
A gateway's first check does the same. On other chains a key node still wants both blocks to agree, since it takes that to [rule out a twin](call-at-a-twin-block.md).

Falling back whenever another block had answered was written first. An endpoint that answers everything from its head could then have been believed, once that height was final.

**Cost.** One more call for such a check. A gateway or a client whose own calls take longer than the ledger keeps state, 8 to 14 blocks for a few round trips, still gets no answer from it.

**Test.** The end of `a_key_node_takes_no_verdict_from_another_block_than_it_named`, and `an_answer_names_the_later_block_that_allowed_it_and_waits_until_the_node_holds_that_final`.
