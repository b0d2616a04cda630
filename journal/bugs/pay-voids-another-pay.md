# pay-voids-another-pay: of two approved pays for the same workers, the second needed a new approval

**State:** fixed

**Found by.** A reading of the client, during the fix of [renewal-voids-other-proposals](renewal-voids-other-proposals.md).

**Cause.** The signed steps held each worker's sums, as a hint that saves gas. Any pay changed those, so the employer could not make the same steps again.

**Fix.** A proposal's steps have no hints. `executeWithSums` brings the present ones, unsigned. Keeping stale hints would have cost up to 870,000 gas for each worker, and passed the cap.

**Cost.** A little gas for each payment under an approver.

**Test.** `e2e/clerks/side_by_side.rs`, `tests/firms/renewals.rs` and `Batches.t.sol`.
