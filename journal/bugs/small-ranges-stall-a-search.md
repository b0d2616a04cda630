# small-ranges-stall-a-search: a search for lists read each block alone on a ledger that searches few at once

**State:** fixed

**Found by.** A reading of the SDK.

**How it showed.** On a ledger that searches 100 blocks at once, a grant 10,000 blocks back took 29,180 calls. That is when the reader names no list and no gateway knows its block.

**Cause.** To rule out [a fork](fork-hides-a-grant.md), each range has a margin of 256 blocks. Such a ledger refuses every one, and the blocks were then read by their hashes.

**Fix.** Finding a list needs no margin, since the ledger checks it. So before they read single blocks, both clients go through the history once in whatever ranges the ledger takes. That grant now takes 318 calls. A denial still needs the whole search.

**Cost.** On such a ledger a true denial takes those calls more, and still reads each block.

**Test.** "an old list is found in few calls…" in `sdk/test/grants.test.ts`, and `a_list_is_found_in_small_ranges_without_reading_each_block`.
