# lost-raft-files: a replica did not start without one of its consensus files, and three without any replaced final blocks
**State:** fixed

**Found by.** A search for other forms of [index-gap](index-gap.md). Who made it is not recorded.

**How it showed.** While looking for other forms of [index-gap](index-gap.md). With `raft/state` lost, a replica exited at every start. With the files in `raft/` lost on all three, the one that lacked blocks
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

**A second independent review** attacked those repairs, and the limits that they had left. Both limits were worse than had been thought, and both are closed. Each takes two damaged disks or more.

- **A final block was replaced in silence.** The leader compared only sequences, so a proposal of its own that had never been committed could stand in for the others' blocks. If that was a reorganization, it
  replaced a final block, and the leader was ready. Followers now name the block by its hash too, and no replica applies a proposal whose place it knows another block to have taken.
  The test is `a_stale_proposal_does_not_stand_in_for_blocks_whose_entries_are_lost`, which found another final hash before.
- **A copy from before two replicas lost their entries** was elected, since its term was higher, and it crashed both others at every start. Only the engine's debug assertions did that. With some of them off, the copy
  became ready before the others crashed. By reading, a release build would have acknowledged its blocks without keeping them. A follower now refuses a leader whose entries contradict committed ones, and logs that
  this leader must be started on an empty folder. Blocks may stop until then. The test is `a_copy_from_before_two_replicas_lost_the_engines_files_replaces_no_block`, in which the others exited before.

The reply to an append and the status call have changed again. The review also ran 568 random rounds on real processes, with reorganizations of every depth all through them. Each froze, killed or cut off one replica, most often the leader.
In 315, any of them were killed and at most one disk was harmed. In 253, the other two lost entries, and one of those sometimes its block log or its whole disk. No final block changed, no replica exited, and blocks always resumed.
Of these rounds, 218 had all of the repairs. By reading, one damaged disk cannot make a leader wait for ever: every block that a follower names is committed, and so is in the leader's entries or on its chain.

What remains is beyond L3 and L7: blocks are replaced if every disk that had them, or their entries, has lost them, since nothing then shows that they existed. No release build was run.

The tests that the first review changed are as strict as before. `elections::replicas_do_not_wait_for_an_uncommitted_entry_that_was_wiped` failed 6 times in 40 on a busy machine, because it could strike before any
transaction had landed. The witness now waits for a final one first, and it passed 40 times in 40.

**A third independent review** attacked the second's repairs, and replaced no final block. Its scripts are not in the project, and it ran no release build.

- It ran 30 random rounds with one faulty disk, under reorganizations. A replica, most often the leader, was killed, wiped or rewound up to three times in a row, also as it rejoined and also to a copy of its running folder.
  In some rounds a second was then frozen or restarted. No final block changed, and blocks always resumed. By reading, one damaged disk cannot make a follower refuse a rightful leader.
- It staged a race that the second review had suspected. After two replicas had forgotten a term, a copy from that term was elected by a follower that had yet to apply more than 180 blocks, while the leader that had made
  them final was cut off. The copy lacked the newest 8 to 12. The final block that was compared was kept in 7 runs of 7, in the last of them with a transaction in it. By reading, the follower applies its committed entries before it
  installs the copy's snapshot, and then names their blocks.
- **A first form of that race stopped blocks** until the run was ended, after more than a minute. It had two damaged disks, an old copy restored after that, and the third replica cut off. The follower stayed one block beyond the old leader's
  last committed one. By reading, it had applied that leader's stale proposal, which it can tell only if the block that it knows of lies within the proposal, and it needs an empty folder. That is now [stale-proposal-stall](stale-proposal-stall.md), and is fixed.

The change to the witness only adds a wait and a message, so it is as strict as before. The four tests that use it passed.

**Commits.** 8fe534d, b5a5ec3, 9cd9540, ffb5bbc, 6536c2d.
