# bought-producer: many accounts with the highest tips keep pay runs out of the bundled ledger
**State:** open

**Found by.** The threat model, which puts the price at 15 ether an hour.

**How it showed.** A pay run that a crowd of 240 accounts outbids waits for a whole round of their turns.

**Cause.** A quarter of a block goes by tips, and the rest in equal shares by account. Accounts are free.

**Fix.** None. To the ledger, such a crowd is the same as 240 employers who pay more. Shares by an account's age were dropped on paper: an attacker ages its accounts beforehand, and a new firm would go last. Shares by quota would help only where the registrar grants by hand, and the ledger knows no network.

Nothing was built, since any rule that puts the pay run first would do the same for an account of the crowd that looks the same and tips more. The way past is to bid: our senders follow the ledger's suggested tip, up to their cap,
and `the_tip_that_the_ledger_suggests_gets_a_pay_run_past_a_crowd_that_tips` holds that this gets a pay run in within six blocks. What stays open is a crowd that pays more than the employer will.

**Test.** Expected to fail: `a_crowd_that_outbids_a_pay_run_cannot_hold_it_up`.
