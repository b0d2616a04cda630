# settle-gas: with a larger key committee, settling an advance ran out of gas

**State:** fixed

**Found by.** An independent review of b897c52, which looked at payroll and the contracts.

**How it showed.** With 27 of 40 key nodes, a worker's first advance after a pay was refused with no reason.

**Cause.** The client gave a settlement 600,000 gas, however many signatures it carried. Each takes 7,600.

**Fix.** The limit grows by 8,450 for each signature.

**Cost.** A higher gas limit, and no more gas used.

**Test.** `terms::an_advance_is_settled_on_a_network_of_forty_key_nodes`, which is the first case: it passes.

**Attack.** An independent review read the formula, and it held: 130 gas a byte is more than the 117 that a signature takes, a proof of cover uses it too, and the pages estimate. It ran the test with forty key nodes again, which passes.

**Commits.** 4da79d8.
