# key-node-never-ready: a key node on anvil was not ready five minutes after its start

**State:** fixed

**Found by.** `make test` on `d6b26ddf`, once, while the machine had ten times more work than cores.

**How it showed.** In `an_upgrade_outlasts_kills_and_reorganizations…`, one of four key nodes logged that it was registering its dealing key, and then nothing.

**Cause.** A node began to serve only at a moment when it was within one block of the head. If reading a block takes longer than sealing two, that moment never comes, and nothing is logged. Operators and gateways had the same rule.
That run's log is gone, so this is the one cause that was found to give such a silence, and not one that was seen there. The first guess, a wait in the registration, was wrong: readiness does not depend on that.

**Fix.** A node runs laps, each to where the ledger stood when the last one ended. It has also caught up once a lap brings it no nearer, and it is within the 32 blocks in which a serving node may be.
The whole of a key node's sending now has the time-out that only its last step had, and a node that cannot read the block to start from says so.

**Cost.** Behind a slow ledger a node may begin to serve some blocks from the head. It has all that there were at its start.

**Test.** `a_key_node_gets_ready_although_the_head_moves_on_while_it_reads_any_block`. Without the fix the node was not ready after three minutes.
