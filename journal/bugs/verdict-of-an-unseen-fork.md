# verdict-of-an-unseen-fork: a read that nothing allowed held its place at a gateway until it expired

**State:** fixed, in 2d34c82e.

**Found by.** Seed 215 of the simulator, once another change had shifted its random numbers.

**How it showed.** A gateway with little room turned others away for three minutes, while one read waited for values that did not exist. Nothing leaked, since key nodes judge for themselves.

**Cause.** The ledger's head allowed the read at block 8 of a fork. The gateway was five blocks behind, and then followed the other block 8, so it never saw a revert. A verdict names its block only by number.

**Fix.** A read that rests only on a verdict from above the final block is screened again if it has no values after 15 s.

**Test.** `a_read_that_only_a_fork_allowed_is_refused_though_the_gateway_never_saw_that_fork`.
