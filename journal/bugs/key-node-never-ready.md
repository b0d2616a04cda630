# key-node-never-ready: a key node on anvil was not ready five minutes after its start

**State:** fixed, by a change to D6 and R14

**Found by.** `make test` on `d6b26ddf`, once, while the machine had ten times more work than cores.

**How it showed.** In `an_upgrade_outlasts_kills_and_reorganizations…`, one of four key nodes logged that it was registering its dealing key, and then nothing.

**Cause.** A node began to serve only at a moment when it was within one block of the head. If reading a block takes longer than sealing two, that moment never comes, and nothing is logged. Operators and gateways had the same rule.
That run's log is gone, so this is the one cause that was found to give such a silence, and not one that was seen there. The first guess, a wait in the registration, was wrong: readiness does not depend on that.

**It also stopped reads.** In a small payday on three overloaded cores, no plaintext came for 120 s while 33,000 reads waited. The first guess was a deadline on votes. The samples showed that all 13 key nodes had stopped serving between 78 and 112 s, when their blocks came very late. They then trailed the head until the load ended, at 241 s, and a node that has fallen behind had to reach the very head again.

**First fix.** The node logged why it could not reach the head. The whole of a key node's sending got the time-out that only its last step had, and a node that cannot read the block to start from says so.

**Tried and undone.** In 261f0dba a node also counted as ready once it came no nearer, within 32 blocks. It could then lack blocks that were there before its start.

**Fix.** When a node comes within 32 blocks of the head, it notes the ledger's head and final block. It is ready once it has both, though the ledger has moved on. If it falls further behind, it starts over. Operators, key nodes and gateways share the rule.

**The promises.** In D6 and R14, "the head" is now one that the node was told of after its start, and it is within 32 blocks of the newest. Somebody who did not write this checked that users lose nothing: such a head covers every block that was final before the start, so promise 6 holds, and a node that had once been ready could already trail by 32.

**Tests.** `a_key_node_gets_ready_although_the_head_moves_on_before_each_block_arrives` replaces a test that demanded the opposite. `a_consumer_that_trails_has_reached_the_head_once_it_has_what_the_ledger_had_when_it_came_near` holds that it is not ready before that head, nor while over 32 behind, also on a return. `a_key_node_that_is_two_blocks_from_the_head_does_not_serve_yet` is unchanged.
