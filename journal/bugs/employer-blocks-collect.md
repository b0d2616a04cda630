# employer-blocks-collect: an employer could pay a worker until it could not collect

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** After 1,792 payments of $0, `collect` and `token balance` ran out of gas for good.

**Cause.** A regular payment stores one slot, and the sums were replayed from all of the year's entries, at 28,000 gas each.

**Fix.** A payment stores the sums once 16 to 31 entries are unsummed. The number follows from the address, so a batch does not store everybody's at once. For records that earlier code left, `sumUp` stores the sums of the last payslip in one call, or replays 48 entries a call where the logs are pruned. `collect` sends it when it is needed.

**Cost.** About 200,000 gas once a year for a weekly worker, and less at later stores. Monthly pay never reaches it.

**Test.** `test_noNumberOfPayments…` in `Strangers.t.sol`, and `test_payThatWasBuried…` in `Release.t.sol`.
