# damaged-finalized-mark: one flipped bit on a key node's disk raises a false alarm at every start

**State:** open

**How it showed.** In payroll under faults, seed 51009, one bit of a key node's `finalized.json` was flipped. At each of its next 12 starts it exited with code 7, "the ledger rewrote finalized block 718", and gave two hashes that differ in one digit.
A service manager is told not to restart a node after that code, and its owner is told to distrust the ledger. It breaks D1 and D2. Deleting the file gets around it.

**Cause.** The file has no checksum, so damage that leaves it valid JSON is believed. By reading, a digit that raises the block's number makes the node wait for that block in silence.

**Fix.** None yet. A file whose checksum is wrong could be ignored, as one that cannot be parsed already is (`crates/keynode/src/shell/disk.rs`).

**Cost.** None.

**Test.** `a_flipped_bit_in_the_block_that_a_node_saw_finalized_raises_no_alarm`, which is expected to fail.

**Attack.** Not yet attacked.
