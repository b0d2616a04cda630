# snapshot-of-block-0: an empty replica took the same snapshot for ever
**State:** fixed

**Found by.** An independent review of 9290e92f, by reading. See [the review](../checking-the-new-stores.md).

**How it showed.** With a genesis of over 4 MiB, a replica that started empty during the chain's first 14 blocks never got ready. Nothing was lost, but the ledger had no spare replica.

**Cause.** A snapshot ends at the last block in the index, which was still block 0. Having installed it, the replica was as empty as before, and asked again.
A replica lends the same snapshot until nobody has asked for it for 30 s, so the loop went on however far the chain got.

**Fix.** A snapshot of block 0 is neither lent nor taken.

**Test.** `an_empty_replica_joins_a_young_chain_whose_block_0_alone_is_worth_a_snapshot`. Without the fix it gave up after 120 s.
