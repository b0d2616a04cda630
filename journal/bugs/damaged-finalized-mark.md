# damaged-finalized-mark: one flipped bit on a key node's disk raises a false alarm at every start

**State:** fixed

**Found by.** The check of the promises (payroll under faults, seed 51009).

**How it showed.** In payroll under faults, seed 51009, one bit of a key node's `finalized.json` was flipped. At each of its next 12 starts it exited with code 7, "the ledger rewrote finalized block 718", and gave two hashes that differ in one digit.
A service manager is told not to restart a node after that code, and its owner is told to distrust the ledger. It breaks D1 and D2.

**Cause.** The file had no checksum, so damage that left it valid JSON was believed. By reading, a digit that raises the block's number makes the node wait for that block in silence.

**Fix.** The mark, and the evidence beside it, are saved with a checksum. A file that fails it is ignored with a warning, as one that cannot be parsed already was.

**Cost.** Both files have a new format, and old ones are ignored. A node whose mark is damaged cannot notice a rewrite that happened while it was down, as with an empty disk.

**Test.** `a_flipped_bit_in_the_block_that_a_node_saw_finalized_raises_no_alarm`. It was written by the review that found the bug, and failed before the fix. Two older tests write this file by hand, and now add the checksum.

**Attack.** An independent review flipped every bit of both files in turn, and each was ignored or read as it had been written (`no_flipped_bit_in_either_file_is_believed`, which fails if the checksum is not compared). It ran the bug's test and the two ported ones, which pass and assert what they did before. The one in `ceremony.rs` needs its file to be believed, so it shows that the format written by hand is right. The one in `stale.rs` writes the same format, but would pass if its file were ignored. By reading, damage to one exhibit costs all the evidence in the file, and a node that is killed in the middle of a write leaves a small draft that nothing removes.

**Commits.** 4c8e658.
