# unfit-while-sealing: a good chain was refused if it was sealing a block

**State:** fixed

**Found by.** `make test`, in which `veilpay up` failed on anvil: "in block 581, `block.number` is 582".

**Cause.** The probe for chains such as Arbitrum runs a call at the head, and compares `block.number`. The answer shows that anvil had already raised its number for the next block. On a chain that makes four blocks a second, the probe sometimes falls into that gap.

**Fix.** A wrong height counts only if the same block gives one again a second later.

**Test.** `a_chain_that_cannot_host_veilpay_is_told_from_one_that_is_only_busy` now has a ledger whose first answer is wrong.
