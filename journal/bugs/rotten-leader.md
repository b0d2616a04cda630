# rotten-leader: one bad bit in the leader's old blocks kept a new replica out, in silence
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the bundled ledger.

**How it showed.** A replica on an empty disk said "catching up" for good, though the third had a good copy. No node logged the damage.

**Cause.** Blocks were copied only from the leader, and its error was logged at the debug level. Nothing read old records unless it was asked for them.

**Fix.** A replica copies from either of the others. A source gives the blocks up to its damage, so two with damage in different places are enough. Every node reads its whole log in the background after a start.
When any read meets damage, the node logs an error with the place and the cure, `/readyz` answers 503, and the alert `LedgerLogDamaged` fires. It goes on serving and sealing.

The damaged record is not mended in place. Replicas encode the same block to different bytes, so another's record may not fit.

**Cost.** Each start reads the whole log once, in the background; not measured. A node with one damaged old block is not ready until someone mends it.

**Test.** `damage::a_new_replica_copies_the_chain_from_two_whose_logs_have_rotted_in_different_places` and `a_node_finds_a_damaged_old_block_that_nobody_asks_for_and_goes_on`. The first case, `schedules.py rotten-leader`, held once, in 0.5 s.
The first of these failed once in an earlier form, which wanted the leader to report damage that it need not have been asked to read, and could flip a bit of mere padding.
Replaced: `replicas::a_wiped_replica_does_not_take_an_unwritten_forks_ancestor_for_the_head` allowed each of two links as many blocks as the ancestor's height, though only the leader's was ever used.
The second now allows none. It still catches the planted bug `replica-answers-too-soon`.

**Attack.** An independent review read the copy and the background check. In 160 more rounds of the campaign, each of the 13 nodes that went on with a damaged old block had reported it unasked.
The replaced test is as strict: over both links together, the replica still gets exactly the blocks through the ancestor.

**Commits.** cd32ae8.
