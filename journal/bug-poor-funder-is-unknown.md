# poor-funder-is-unknown: `fund` with too little money said "outcome unknown", for ever
**State:** fixed

**Found by.** An independent tester of the operator's tools.

**How it showed.** `veilpay fund` with a payer who had less than `--ether` sent nothing, exited 8, and advised running it again.

**Cause.** The ledger refused the estimate of gas in its own words, before the sender had looked at the balance.

**Fix.** When the estimate of a transfer is refused, the sender looks at the balance. If that is too low, it says so, and the command exits 4.

**Cost.** One more read, after such a refusal.

**Test.** `fund_is_refused_if_the_payer_is_too_poor`, which failed without the fix.

**Attack.** Not yet attacked.
