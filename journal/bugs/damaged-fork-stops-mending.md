# damaged-fork-stops-mending: damage to a replaced block kept a replica from mending anything
**State:** fixed

**Found by.** An independent test of the core.

**How it showed.** With one wrong byte in a block that a reorganization had replaced, a replica stayed at 503, and a later damaged block stayed unreadable.

**Cause.** Damage is mended in order, by fetching the block, and no peer serves a replaced one.

**Fix.** Any node writes one record of zeros from there up to the next block of the chain, once that is final. A replay passes over it.

**Cost.** Earlier releases cannot rebuild an index from a log with such a record.

**Test.** `damage_to_a_block_that_was_replaced_is_mended_without_any_copy_of_it`.
