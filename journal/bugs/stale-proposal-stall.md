# stale-proposal-stall: a replica on an old copy applied a block that was never committed, and never became ready again
**State:** fixed

**Found by.** An independent review of the fix of [lost-raft-files](lost-raft-files.md).

**How it showed.** A review of [lost-raft-files](lost-raft-files.md) saw blocks stop. A leader had been cut off with a proposal that nobody else had. The other two went on, and then both forgot that term:
one lost its consensus files, and one was put back on an old copy. It takes two damaged disks, which is beyond L3. But that replica stayed out even when all three could reach each other again, which breaks B14 and L7.
The ledger could then not spare another replica.

**Cause.** The old leader went on with its own log, in which the stale proposal does nothing once the chain has passed it. The old copy had not fetched those blocks yet, so the proposal fitted its chain.
It doubted a proposal only if the newest block that it had heard of lay within it, and here that block lay beyond.

**Fix.** When a replica knows of any block beyond a proposal's parent, it applies the proposal only if the entries lead from it to that block. Otherwise it fetches the block that has that place, or waits for more entries.
So it needs no other disk when the proposal is sound. If fetched blocks ever do not fit a replica's chain, its error now says to start it on an empty folder.

**Cost.** A replica that restarts behind the others may fetch blocks that entries would have brought a moment later. It was not measured.

**Test.** `damage::an_old_copy_does_not_apply_a_stale_proposal_that_later_blocks_have_passed`. Without the fix it waited for readiness for 120 s with all links open. The review's own script was not kept in that form, so this test stands for the first case.

**Attack.** An independent review read the fix, ran its test and the older one on stale proposals, and did not break it. The new test failed against a build from before the fix. Every proposal that was doubted before is still doubted, and a doubt only waits
for a committed block, so the fix can neither fork the chain nor skip a block. It followed a reorganization that is half applied, two proposals with one parent, entries that arrive late, and a snapshot that arrives during the wait.
With two proposals on one parent the search follows only the first, which at worst causes a needless fetch.

**Commits.** 54b9978.
