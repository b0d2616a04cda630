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

**Attack.** Not yet attacked.
