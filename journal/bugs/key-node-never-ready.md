# key-node-never-ready: a key node on anvil was not ready five minutes after its start

**State:** open. No fix is possible while D6 holds, and the node now says why.

**Found by.** `make test` on `d6b26ddf`, once, while the machine had ten times more work than cores.

**How it showed.** In `an_upgrade_outlasts_kills_and_reorganizations…`, one of four key nodes logged that it was registering its dealing key, and then nothing.

**Cause.** A node began to serve only at a moment when it was within one block of the head. If reading a block takes longer than sealing two, that moment never comes, and nothing is logged. Operators and gateways had the same rule.
That run's log is gone, so this is the one cause that was found to give such a silence, and not one that was seen there. The first guess, a wait in the registration, was wrong: readiness does not depend on that.

**Fix.** The node now logs why it cannot reach the head, and gets ready once its endpoint is quick enough. The whole of a key node's sending has the time-out that only its last step had, and a node that cannot read the block to start from says so.

**Tried and undone.** In 261f0dba a node also counted as ready once it came no nearer, within 32 blocks. That broke D6 and R14, by which a ready node has reached the head.
No node can have both: if each block arrives two blocks late, it never holds the head. So such an endpoint costs time, as it did in 0.2.0. A node that was ready before its endpoint became slow stays ready.

**Test.** `a_key_node_that_trails_the_head_of_a_slow_ledger_is_ready_only_once_it_has_reached_it`. No test reads the warning.
