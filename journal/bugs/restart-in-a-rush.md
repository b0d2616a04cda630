# restart-in-a-rush: an operator that restarts in a long rush takes over a minute to vote
**State:** fixed

**Found by.** The project's own documents admitted it, and the independent reviews of b897c52 [listed it](../admitted-and-suspected.md).

**How it showed.** In `payday-quarter`, checkpoints were 350 blocks behind, and four restarted operators took 65 to 75 s. The documents say that an operator votes again within seconds, and O7 that the time is bounded.

**Cause.** An operator started after the last block whose covered work is all recorded, and read everything from there before it voted. Each operation is downloaded, decoded, looked up in the store and put into the graph, so the time grew with the lag of checkpoints. To start later was not enough: skipped blocks were computed behind the whole past, a page at a time, and without their marks and requests.

**Fix.** It reads at most 32 final blocks before it votes. The unrecorded blocks before those are hurried: they are read behind the head and ahead of the rest of the past, and their covered work is taken in by the same code as a new block's. An operand that is missing is waited for, as after any skip, so no vote can be wrong. The disk's mark does not pass a hurried block until its batch is complete and recorded. Since an operator's start may now lie beyond unrecorded blocks, it no longer gives that to peers as settled, but its disk's mark or what its own peers had said.

**Cost.** Hurried blocks are downloaded twice, and long sums in them stay serial. Their work stands in line behind what was read before it, and ages from when it is read. The operator is `backfilling` until it has computed them all. Work in them that only this operator lacks waits for the reading as it did before, and so does new work that uses it. A peer that is backfilling names an older settled block than it did. None of this was measured.

**Test.** `what_it_reads_before_it_votes_does_not_grow_with_the_lag_of_checkpoints` lost its mark, and now asks the survey for the start, which is a call of its own. `after_a_restart_in_a_rush_payslips_wait_neither_for_unrecorded_blocks_nor_for_the_past` fails if nothing is hurried. `the_same_when_the_newest_skipped_blocks_are_hurried`, `an_operator_that_starts_beyond_unrecorded_blocks_computes_and_records_them` on real processes, and every third operator of the simulator check that all work is still computed and recorded.

The first case needs 39 machines, and was not run again. A small one was, once each way: on a committee of four without its quorum, 400,000 additions waited in about 150 blocks. The operator that returned was ready to vote after 0.05 s, where it had taken 1.3 s, and a new value was read after 1.5 s, not 2.7. All was recorded after 12 s both times. With over 256 blocks of lag and too few peers, it still first asked them again for 9 s.
A rush was later played on one machine, at 520079c: `rush` with 33,000 workers in 300 s, no statements and no flood, and a needed operator killed for a second at 270 s. Checkpoints were over 230 blocks and 348,000 operations behind. The operator was ready to vote 1.3 s after its start, and nothing was violated. Payslips took nearly all the slots, so the lost time was made up slowly: they waited up to 19 s after finality, where they had waited 3 s. The old code was not played.

**Attack.** An independent review found no wrong vote, lost operation or false `complete`. It ran 20,000 random histories with crashes, wipes and reorganizations among hurried blocks, and those now also check at every step that the disk's mark passes no incomplete batch. A fifth of them fail without the fix's check of that. `hurried_blocks_are_not_called_settled_and_survive_a_restart_of_every_operator` restarts one real operator twice without a quorum, and wipes the other three. `a_hurried_block_that_has_a_checkpoint_is_copied` fails if such blocks are not offered for copying.
**The fix had brought a stall for good,** against B2. With its memory full, an operator hurries no further block. If that memory held work that waited for a passed block, and no peer had the value, nothing moved again: the second reading waited for the last hurried block. It now begins once the page has caught up with the blocks that were hurried so far. `hurried_work_that_fills_the_memory_does_not_keep_a_passed_block_from_being_completed` and `the_same_when_hurried_blocks_fill_the_memory` were stuck before that. No hurried block enters the page during the second reading, lest the mark get ahead of it. `a_block_that_is_hurried_during_the_second_reading_takes_the_disks_mark_past_no_passed_block` fails without that guard.
A second independent review found no stall and no lost operation in that repair. It ran 20,000 new histories with memory limits from 1 to 12,000 bytes and 20,000 with the usual limit, on the code as it is now, and 1,000 new seeds of the simulator before its own repair and 1,000 after. By reading, the second reading adds no more than a page to the memory.
**But the first fix had let a sponsor pass the memory bound,** against O7. Only the request for the next blocks looked at the memory. A block that was read because covered work built on its best-effort programs was hurried too, if it was the next. So one program that built on junk in each unrecorded block had them all taken in: 4,041 operations in `a_program_that_builds_on_every_unrecorded_block_does_not_have_them_hurried_into_a_full_memory`, where 141 may be. The memory is now looked at when a block arrives, and one that finds no room is read again later. So with its memory full, an operator may download eight blocks for each that it hurries, which was not measured.
A third independent review read that repair, and found no stall, no lost block and no way past the bound. A block that finds no room stays the next to hurry, and cannot enter the page, so the disk's mark cannot pass it. Its best-effort programs are deferred once, and its checkpoint is taken when it is hurried. It is wanted again once there is room or no hurried batch is open, and an open one needs only older blocks, which the page and the second reading still supply. While it must wait it is not asked for, so the reader does not spin, and a program can have it read out of turn only once. The memory can still pass its limit by one hurried block, and by the best-effort work that a sponsor pays for. This was only read.
The replaced test has the same limit, and asks for the start as the operator does. The simulator's checks are unchanged. Its operators still claim their start as settled, which misleads peers more than a real operator would. `an_operator_that_one_peer_answers_hurries_from_the_first_block_that_lacks_its_checkpoint` fails if the operator's process does not ask for the hurrying. Only read: an operator that is backfilling repeats an old claim, so a peer may hurry recorded blocks ahead of the unrecorded ones.

**Commits.** 5b969f3, 94b81c1, b69c0fc, 9211aba.
