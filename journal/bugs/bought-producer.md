# bought-producer: many accounts with the highest tips keep pay runs out of the bundled ledger
**State:** open

**Found by.** The threat model, which puts the price at 15 ether an hour.

**How it showed.** A pay run that a crowd of 240 accounts outbids waits for a whole round of their turns.

**Cause.** A quarter of a block goes by tips, and the rest in equal shares by account. Accounts are free.

**Fix.** None. To the ledger, such a crowd is the same as 240 employers who pay more. Shares by an account's age were dropped on paper: an attacker ages its accounts beforehand, and a new firm would go last. Shares by quota would help only where the registrar grants by hand, and the ledger knows no network.

**Test.** Expected to fail: `a_crowd_that_outbids_a_pay_run_cannot_hold_it_up`.
