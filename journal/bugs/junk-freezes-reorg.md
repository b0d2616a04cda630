# junk-freezes-reorg: junk without a quota froze an operator for 15 to 29 s in a reorganization
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the operators.

**How it showed.** A contract repeated one unfinished operation 37,000 times in the window, and 179,200 times in each of five blocks that were then dropped. The operator handed out no job for 15 s.

**Cause.** The operation's node has an entry for each repeat in the window, and `revert` scanned them all for each repeat in the block.

**Fix.** `revert` visits each handle once. Its work is now at most the block's size plus the number of entries.

**Cost.** A set of the block's handles while it is reverted; unmeasured.

**Test.** `junk_that_repeats_one_operation_does_not_freeze_the_engine_in_a_reorganization` passes. The first case was run again on real processes (debug build, one operator, 150 programs of repeats waiting, and 3,500 more dropped by a reorganization of 6 blocks). A new covered operation was computed after 2.0 s, of which 1.9 s were its wait for a block, and the operator used 0.1 s of processor time. With the fix taken out it was 18.6 s and 16.3 s. One run each. Multiplications of 60 s stood for the long chain.

**Attack.** An independent review ran the test, and read the other walks over a node's entries (`resolve`, `is_listed_in`, several reverted blocks in a row) for the same growth. It found none that is repeated for each repeat. It did not run real processes. The test compares two times, with 200 ms to spare.

**Commits.** 0abc35b.
