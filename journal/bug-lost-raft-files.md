# lost-raft-files: a replica did not start without one of its consensus files, and three without any replaced final blocks
**State:** fixed

**How it showed.** While looking for other forms of [index-gap](bug-index-gap.md). With `raft/state` lost, a replica exited at every start. With the files in `raft/` lost on all three, the one that lacked blocks
could be elected, and it sealed others in their place. A replica also started on the `raft/` of another chain.

**Cause.** Any damage there was fatal, but an empty `raft/` was believed, whatever the block logs held. The files did not say which chain they were of.

**Fix.** A replica forgets a lost or damaged entry and all after it, which leaves what an older disk would hold. At its start it also hears how far the others' block logs go, and as a leader it fetches
those blocks before it seals any. Every file names the genesis, and those of another chain are refused.

**Cost.** The formats of `raft/` and of the replicas' status call have changed, so all three must be upgraded together.

**Test.** In `damage.rs`: `a_replica_comes_back_when_any_of_the_engines_files_is_lost_or_damaged`, `a_replica_that_is_elected_because_the_others_lost_their_entries_replaces_no_block`,
`replicas_that_have_all_lost_the_engines_files_replace_no_block` and `a_replica_refuses_the_engines_files_of_another_chain`. They are the first cases.

**Attack.** An independent review harmed several replicas at once, on real processes, and **broke the fix**. Five holes were repaired.

- **A fork.** A replica learned how far the others' blocks go only when it started. So one that was merely frozen, while the other two lost `raft/state`, was elected and sealed other blocks. It was ready,
  and called 27 of them final. Before the fix those two would not have started, so the fix had brought this. Now every follower answers an append with how far it knows the chain to go (`replica/reach.rs`).
  A leader that falls short counts no acknowledgment until it has fetched those blocks. That replaces both of the fix's checks in the leader.
- A follower halted when its leader had blocks whose entries were lost. It now fetches them.
- The engine remembers a commit that is beyond its own log. When such a replica led, it crashed the two that had lost the entry. A follower now hears only of commits that its log reaches.
- A replica whose entries were damaged before its snapshot said that its log ended there. One with less could then be elected, and crash it. It now counts the snapshot.
- When all three had lost their files, terms and entry numbers began again from zero, and an older copy of a folder then crashed its replica. They now begin beyond any that the chain could have used.

The reply to an append has changed, so all three replicas must be upgraded together. The tests are in `damage.rs`, and none passed without its repair:
`a_replica_that_was_frozen_while_the_others_lost_their_entries_replaces_no_block`, `a_follower_fetches_the_blocks_whose_entries_its_leader_has_lost`,
`a_replica_that_heard_of_entries_which_the_others_then_lost_can_lead_them`, `the_snapshot_of_a_replica_that_has_lost_its_entries_still_counts_in_an_election`
and `a_copy_from_before_all_replicas_lost_the_engines_files_replaces_no_block`.
With the other four in place, 121 random rounds froze or killed one replica, and took files, the whole disk or its recent past from the others. No block was replaced. In one round a replica crashed in the engine, and went on once it was started again. That led to the repair about the snapshot. With it, 102 more rounds held, and no replica exited.

Two limits remain, by reading, and both take two damaged disks or more. The one newest block can still be replaced, which halts a replica that has it. And if just two replicas lose their entries, a copy
from before that loss can still crash the engine. That repair has not been attacked.
