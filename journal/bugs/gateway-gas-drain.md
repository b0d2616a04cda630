# gateway-gas-drain: a stranger who stays halves a gateway's balance in a week

**State:** open

**Found by.** It is what the fix of [gateway-gas](gateway-gas.md) left.

**How it showed.** Requests without a quota may cost a tenth of the balance each day, and a stranger with a contract of its own can make any number. Readers without a quota wait their turn behind it. Those with one have the rest of the balance.

**Cause.** The gateway pays for readers whom it cannot tell from strangers.

**Fix.** None is possible at the gateway. A stranger's requests are the same as an honest reader's. If their total is bounded, the stranger reaches the bound, and that reader is refused for good, which breaks R17 and Q1 and [was tried](gateway-gas.md). If it is not, the stranger can spend it.
Keeping half of the balance back was worked out too: readers without a quota are then refused after about half as long.

**A floor was built (6ffbf5bf), and undone.** The gateway kept half of all that it was given, and both clients then submitted their own requests. The test below passed. But an independent test found five bugs in it:
[gasless workers stalled](gas-floor-stops-gasless-workers.md), [a stale balance raised the floor](stale-balance-raises-the-gas-floor.md), [a restart halved it](restart-lowers-the-gas-floor.md), and the SDK [submitted one of several reads](sdk-submits-one-of-several-reads.md) and [none again after a reorganization](dropped-own-request-is-not-resent.md).
The first takes only honest use, and is worse than the drain.

Left to try: count on disk what requests without a quota have really cost, by their receipts, and bound that in place of the balance. The relayer must then submit a gasless worker's request.

**Test.** `a_stranger_who_stays_for_two_weeks_leaves_a_gateway_most_of_its_balance` is expected to fail.
