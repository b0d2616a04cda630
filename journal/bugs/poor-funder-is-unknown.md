# poor-funder-is-unknown: `fund` with too little money said "outcome unknown", for ever
**State:** fixed

**Found by.** An independent tester of the operator's tools.

**How it showed.** `veilpay fund` with a payer who had less than `--ether` sent nothing, exited 8, and advised running it again.

**Cause.** The ledger refused the estimate of gas in its own words, before the sender had looked at the balance.

**Fix.** When the estimate of a transfer is refused, the sender looks at the balance. If that is too low, it says so, and the command exits 4.

**Cost.** One more read, after such a refusal.

**Test.** `fund_is_refused_if_the_payer_is_too_poor`, which failed without the fix.

**Attack.** An independent tester ran the first case again on 9cce68b, and it exited 4. So did payers with nothing, with 1 ether too little, and with the value but nothing for gas, on the bundled ledger and on anvil: 16 of 16.
So did one who could pay only the first of two addresses, and a payer with 1 ether to spare exited 0.

**Commits.** 9cce68b.
