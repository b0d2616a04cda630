# gateway-gas-drain: a stranger who stays halves a gateway's balance in a week

**State:** open

**Found by.** It is what the fix of [gateway-gas](gateway-gas.md) left.

**How it showed.** Requests without a quota may cost a tenth of the balance each day, and a stranger with a contract of its own can make any number. Readers without a quota wait their turn behind it. Those with one have the rest of the balance.

**Cause.** The gateway pays for readers whom it cannot tell from strangers.

**Fix.** None is possible at the gateway. A stranger's requests are the same as an honest reader's. If their total is bounded, the stranger reaches the bound, and that reader is refused for good, which breaks R17 and Q1 and [was tried](gateway-gas.md). If it is not, the stranger can spend it.
Keeping half of the balance back was worked out too: readers without a quota are then refused after about half as long. Left to try: such readers submit their own requests, which neither client can do yet, and the gateway then keeps a floor.

**Test.** `a_stranger_who_stays_for_two_weeks_leaves_a_gateway_most_of_its_balance` is expected to fail.
