# call-at-a-twin-block: a twin of the final block could have answered a key node's access check

**State:** fixed

**Found by.** It was left over from [call-at-a-replaced-block](call-at-a-replaced-block.md). A test with a real key node then repeated it.

**How it showed.** Behind an endpoint that answered a call at a block's hash from another block with the same parent and time, a key node released a share for a grant that only the other block held.

**Cause.** The EVM cannot see its own block's hash, so the probe could not tell the two apart.

**Fix.** A key node also asks at the tag `finalized`, and needs both answers. A backend may have a twin at a height, but it never finalizes one. That answer must come from a block that is final, and no older than the one asked about. Permanent grants and requests are never taken back, so it refuses nobody who may read.

Asking only at that tag would save a call, but the verdict would be of a block that a lagging key node has not reached, so old values would wait for it.

**Cost.** On another chain, a key node makes each access check twice, side by side. The bundled ledger finds blocks by their hash, so an endpoint that gives its name is asked once.

**Test.** `a_grant_that_only_a_twin_of_the_final_block_holds_releases_nothing`.
