# gateway-gas-drain: a stranger who stayed could spend nearly all of a gateway's balance

**State:** fixed

**Found by.** It is what the fix of [gateway-gas](gateway-gas.md) left.

**How it showed.** Requests without a quota could cost a tenth of the balance each day, and a stranger with a contract of its own can make any number.

**Cause.** The gateway pays for readers whom it cannot tell from strangers, and they had no other way onto the ledger.

**Fix.** Half of all that the account is given is a floor. Below it the gateway refuses such requests as `unpaid`. After 3 s, in which another gateway may pay, both clients then submit the request from the reader's own account, once.
They first ask the ledger whether it is allowed, is in no block, and cannot go directly. So a gateway that lies cannot make anybody pay for a payslip.

**Cost.** Reads with a quota bring the balance to the floor too. From then until a top-up, a reader without a quota needs gas for a revocable grant or a public value, and a wallet asks it to confirm. Programs of 0.2.0 wait instead.
A gateway stores nothing, so a restart sets the floor to half of what is left. Reads with a quota are bounded only by their rate, as before.

**Test.** `a_stranger_who_stays_for_two_weeks_leaves_a_gateway_most_of_its_balance` lost its mark. `strangers_cannot_spend_the_gas_that_a_firms_public_value_needs` ends with the Rust client at a real gateway's floor, and the SDK has `a reader submits its own request…`.
