# stranger-loads-blocks: 48 short messages made a key node read one block 48 times at once

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the key nodes, streams and chain client.

**How it showed.** Given a final block with 25 MB of junk logs, a stranger opened 48 streams and wanted an unknown request in that block on each. The key node peaked at 900 MB, and its ledger endpoint at up to 5.6 GB.

**Cause.** Reads of old blocks were shared and bounded by stream, and streams are free. Logs that were not the network's events cost the caller nothing, and a caller that hung up during a read was not charged for its size at all.

**Fix.** The reads under way belong to the caller's budget, so all its streams share them: eight for a gateway in each class, and one for all strangers together. The budget is charged for every 2 MB of receipts, also if the stream has gone.
Each class reads blocks of at most 300 million gas at once, or one larger block, with the limiter that the follower has.
A first try had all callers share one read of a block. An older test showed that a payslip could then wait for a bad gateway's read. A second gave strangers a read in each class, and the first case still added 500 MB to the endpoint.

**Cost.** Strangers who call a key node directly get old blocks one at a time. They were also cut to two a second in all, which [was a bug](stranger-backlog.md), and have two in each class again. Large blocks use up a gateway's budget sooner. Neither was measured.

**Test.** `strangers_have_one_block_under_way_however_many_streams_they_open` and `a_block_that_is_full_of_junk_costs_a_stranger_its_size`, in `nodes/keynode/tests/machine/memory.rs`.
Each fails when its part of the fix is taken out. The first case, run again on real nodes with 24 MB of logs: neither the key node nor its endpoint grew by more than 4 MB.

**Attack.** An independent review only read the fix, and found no hole: the budget outlives a stream, naming another class gets a stranger no second read, and a finished read wakes every stream that waits for it.

A second independent review attacked a real key node, with twelve blocks of 6 to 12 MB of junk. For 30 s it opened 48 streams at a time from new addresses, in all classes, wanted a random one of those blocks on each, and hung up within 0.3 s.
2,304 wants made the key node read 16 blocks. Its peak rose from 66 MB to 67 MB, and its endpoint's from 228 MB to 353 MB.
The review also wrote the missing test of the bound of 300 million gas, `a_key_node_reads_heavy_old_blocks_one_at_a_time_even_for_a_gateway`, which fails when the bound is made ten times as large.

**Commits.** f9bf482, 0d6724e.
