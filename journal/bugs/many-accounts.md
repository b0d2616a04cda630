# many-accounts: one sender who split a little money among many accounts held up pay runs
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the faults that the documents admitted.

**How it showed.** 240 accounts burned gas. A full pay batch that offered a million times their price waited 18 blocks.

**Cause.** Each account had a share of the producer, accounts are free, and fees bought nothing.

**Fix.** A quarter of each block goes to the highest tips, and the rest by turns as before, so neither a crowd nor a high bid is enough alone. After a block that was over three quarters full, the ledger suggests
twice the lowest winning tip, up to 1 gwei, which is below what senders follow. It never suggests more, so a stranger cannot make others pay more than that. By arithmetic, a stall by gas now costs half an ether a block, and one by bytes about 0.07.

**That left two holes, which are now closed.** A transaction that ran out of time was in no block and paid nothing, so seven new accounts a second could outbid a pay run for free. Their blocks looked empty,
so no tip was suggested either. And a crowd could fill the pool, where a tip bought no place.

- A transaction that wins by its tip now gets all the time that any may have, 500 ms of the thread's own processor time. If it must be stopped even so, it is in the block as failed, and pays for its whole gas limit.
  Such a transaction could never get into a block before, so nothing fails now that used to succeed. A sender that was once slow may bid too, so a busy machine cannot leave an honest one behind a crowd.
- Since a winner may run that long, bidding is only at the start of a block. A transaction that comes later has its turn, or bids for the next block.
- The producer now suggests the tip, in the header's `nonce`, and also does so when time ran out while senders were in line.
- A stalled sender asks for the suggestion only every 4 to 64 blocks. By reading, a rival could outbid each answer by a wei for half an hour, or set it back to zero with one dear block. So it now doubles with each block
  in which bids are left waiting, and stays at 1 gwei when others pay more.
- The highest 256 bids, up to a quarter of the pool, get into a full pool and stay there. Only a sender's next transaction bids, and a replacement may not lower its tip, since those would hold a place for free.

A stall by time now costs about 0.004 ether a block. That is arithmetic: 250 ms of instructions that take 60 ns for a unit of gas, at 1 gwei. The first minute or so is cheaper, while tips rise.

**Cost.** While blocks are crowded, honest senders pay tips, and reach 1 gwei if that lasts for half a minute. One that tips and needs over 500 ms of processor time now pays, where it was dropped; `eth_estimateGas` refuses it beforehand.
A winner can take half of a block's time. All replicas must be upgraded for the suggestion to be right. Throughput was not measured.

**Test.** In `stuffing.rs`: `one_sender_that_splits_its_money_among_many_accounts_cannot_hold_up_a_pay_run`, which is the first case and passes. Its body became a helper, with the same numbers, for
`the_tip_that_the_ledger_suggests_gets_a_pay_run_past_a_crowd_that_tips` and `…_that_takes_time_and_no_gas`. That last one and `a_transaction_that_wins_by_its_tip_and_is_stopped_fails_and_pays_for_all_its_gas` failed before the second fix.
`a_transaction_that_wins_by_its_tip_does_not_fail_because_the_machine_keeps_it_waiting` pauses the node again and again, and fails if time is read from the wall clock.
The real sender is in `sending::a_sender_follows_the_suggested_tip_past_a_crowd_that_outbids_it_and_takes_all_the_time`, in `crates/chain`.
In `pool/tests.rs`: `the_highest_tips_go_first_but_get_only_a_quarter_of_each_block`, `a_tip_buys_a_place_in_a_full_pool_and_keeps_it`, `high_bids_take_only_a_quarter_of_a_full_pool_and_only_if_they_must_pay`,
`a_crowd_that_outbids_by_a_wei_cannot_keep_the_suggested_tip_low_or_set_it_back` and `a_sender_that_was_once_slow_can_still_bid_and_a_bid_that_comes_late_waits_for_the_next_block`.
Replaced: `a_crowd_that_outbids_a_pay_run_and_never_pays_cannot_hold_it_up` was expected to fail. Its crowd now pays, and whoever pays more does go first. With the same crowd and numbers,
`a_crowd_that_outbids_a_pay_run_pays_in_every_block_and_the_suggested_tip_passes_it` asserts that it pays in each of the 30 blocks, and that the pay run gets in with the first suggestion that it follows.

**Attack.** An independent review read the bids and the suggestion, and found no new way to shut a sender out. It corrected the price of a stall: the quarter can also be filled with logs, for about a seventh of the gas.

Another independent review attacked the second fix, and found three ways in which a high bid or many accounts were still enough alone. Each has a test that failed before its repair.

- **One account with a high bid shut out everyone,** which the second fix had brought about. A winner may run for 500 ms, and the block was sealed as soon as it ended past the tick. With blocks of 300 ms, another sender
  waited for 20 blocks, until the bids ran out. By arithmetic, blocks of a second allow the same on a machine that is a third slower. The grace for waiting transactions now begins when the last winner has ended, so such a block
  is up to a tenth of an interval later. Test: `one_sender_whose_bids_run_past_the_tick_leaves_others_their_turns`.
- **A high bid also left no idle time, so a sender that had been slow once waited until its transaction expired.** Being slow now ends after 64 blocks even while it waits.
  Test: `a_sender_that_was_once_slow_gets_a_turn_again_though_no_block_has_idle_time`.
- **Many accounts could fill the pool for nothing, with empty blocks and so no suggested tip.** A transaction that was discarded left the later ones behind a gap, where the limit of half the pool did not see them.
  They now go with it when the pool is over half full, and their sender has to send them again. Test, on the pool alone: `transactions_behind_one_that_was_discarded_cannot_fill_the_pool`.

`eth_feeHistory` gave every reward as zero, so a wallet that goes by it would never tip. It now gives the suggestion: `the_fee_history_gives_that_tip_too`, which was not run on the old code.
And the suggestion could itself stop an account with little money: [unaffordable-tip](unaffordable-tip.md).

A third independent review attacked those repairs. By reading, the longer grace is bounded by the bids' quarter, and what `discard` leaves behind gaps stays within half of the pool. One hole was left, against promise L16:

- **One account with a high bid could still shut out a transaction that always needs more than its first try.** The bid used up the early part of every block, and only then could a slow sender run.
  Now, once no slow sender has had a turn for 21 blocks, one may run late in a block, though still only when nobody else waits. One account cannot prevent that, since a sender that has had much time may not run into the tick.
  So one block in 21 can be up to 500 ms later. Letting the slow sender go first was tried, and an older test showed that it passed a steady sender.
  Test, on the pool alone: `one_high_bid_in_every_block_cannot_keep_out_a_transaction_that_needs_more_than_its_first_try`, which failed before. `a_crowd_of_slow_senders_gets_a_long_turn_in_few_busy_blocks` bounds the cost.
  In one run on a real node, such a transaction waited for 22 blocks beside a bidder.

A fourth independent review read that repair, and found no way around it for one account. One that is slow itself goes to the back of the line after its turn, and one that keeps waiting is put off just before the tick.
It cannot take the room that the largest pay run needs either. None of this was run on a real node.

Replaced: `a_sender_that_was_once_slow_gets_a_turn_again…` asserted that nothing ran in 64 blocks in which nobody else waited, which was this hole. Another sender now waits in each block, and the test asserts
that the slow one stays behind it for 64 blocks, and then goes first. The fourth review found it as strict: it still fails when a waiting sender is made to stay slow, which was run.
That slow senders seldom run late in a block, which the old test implied, is now held by the test that bounds the cost.

An honest pay run is far from being stopped. In one run, in a debug build on a machine with a load of 170 on 32 cores, a batch of 200 workers and eleven other transactions took 153 ms together, and none overran.

The rest was only read, and held. Only the leader executes, and replicas and restarts take a block's results as they are, so all agree on a transaction that was stopped. A reorganization may run it again with another outcome, but a sender
reports a failure only from a final block, and `veilpay payroll` then says that it failed without a reason, and not that the contract refused. A transaction that was evicted is refused only once no other replica may hold it.
The replaced test could not be kept, since its pay run would have to pass a crowd that really pays more. The new one is weaker in that the pay run raises its tip, and its rig assumes that a winner is included.
The tests on a real node hold both halves, so together they are as strict. A stall now takes both a crowd and the highest bid, and its price is low: about 15 ether an hour.

**Commits.** b4c8cdf, 8d27e5c, 821b3b6, 359b87c, 519c02b, 5bfb70a.
