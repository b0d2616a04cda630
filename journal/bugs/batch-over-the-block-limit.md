# batch-over-the-block-limit: no full batch could be sent on a chain with small blocks

**State:** fixed

**Found by.** An independent test on other chains.

**How it showed.** With blocks of 15 million gas, hiring twelve workers was refused for good.

**Cause.** Batches were sized for Ethereum's cap of 2^24, whatever the chain. So was the margin on an estimate.

**Fix.** A batch asks for at most three quarters of the newest block's limit, in old firms too. A proposal carries that figure, so an approver gets the same steps even if the limit moves. An estimate's margin ends at the block's limit.

**Cost.** One more call to the ledger for each job.

**Test.** `every_kind_of_batch_fits_a_block_of_fifteen_million` in `e2e/clerks/forecasts.rs`. `Batches.t.sol` holds the dearest case of each kind against the formula, and the unit test of `batching.rs` holds the formula against every limit.
