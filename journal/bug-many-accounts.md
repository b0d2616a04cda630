# many-accounts: one sender who split a little money among many accounts held up pay runs
**State:** partly fixed

**How it showed.** 240 accounts burned gas. A full pay batch that offered a million times their price waited 18 blocks.

**Cause.** Each account had a share of the producer, accounts are free, and fees bought nothing.

**Fix.** A quarter of each block goes to the highest tips, and the rest by turns as before, so neither a crowd nor a high bid is enough alone. After a block that was over three quarters full, the ledger suggests
twice the lowest winning tip, up to 1 gwei, which is below what senders follow. Above that it suggests nothing, so a stranger cannot make others pay more. By arithmetic, a stall by gas now costs half an ether a block, and one by bytes about 0.07.

**Still open:** a transaction that runs out of time is in no block, and pays nothing. So seven new accounts a second can outbid a pay run for free, and take the turns as well. A cure has to charge for that time,
and so to put such a transaction in a block as failed, which a busy machine could then do to an honest one. That was not tried. By reading, a crowd can also still fill the pool, where a tip buys no place.

**Cost.** While blocks are over three quarters full, honest senders pay tips, and can bid each other up to 1 gwei. Throughput was not measured.

**Test.** `stuffing::one_sender_that_splits_its_money_among_many_accounts_cannot_hold_up_a_pay_run`, which is the first case and now passes. Its body became a helper, with the same numbers, for
`the_tip_that_the_ledger_suggests_gets_a_pay_run_past_a_crowd_that_tips`. Also `pool::tests::the_highest_tips_go_first_but_get_only_a_quarter_of_each_block`.
Expected to fail: `pool::tests::a_crowd_that_outbids_a_pay_run_and_never_pays_cannot_hold_it_up`.

**Attack.** An independent review read the bids and the suggestion, and found no new way to shut a sender out. It corrected the price of a stall: the quarter can also be filled with logs, for about a seventh of the gas.
It did not try to close what is open.

**Commits.** b4c8cdf.
