# fork-hides-a-grant: a backend on an abandoned fork made a client call an allowed reader denied

**State:** fixed

**Found by.** [A reading of how the clients treat errors](../admitted-and-suspected.md). Who made it is not recorded.

**How it showed.** By reading, and then in tests of both clients. A reader named no lists. One search for them reached a backend that had stopped on an abandoned fork, in which the grant was missing. The client searched the rest of the ledger, and said `Denied`. That breaks C5 and L19.

**Cause.** The search named its blocks by height, and such a backend answers for every height that it has.

**Fix.** Each search now asks for 256 blocks more than it counts as searched, or up to the head. A backend that can answer that is on no fork as deep. If a ledger refuses even that, the blocks are read one at a time by their hashes.
The newest blocks and the gateways' hints are only shortcuts, and count for nothing in a denial.

**Cost.** A search reads an eighth more blocks. On a ledger that searches fewer than 272 blocks at once, and for 256 blocks below one with too many logs, it takes two calls for each block. Unmeasured.

**Test.** `a_backend_on_an_abandoned_fork_hides_no_list`, and "a backend on an abandoned fork hides no grant…". Both clients said `Denied` without the fix. Ported test: the scripted ledger of the Rust client's tests now gives blocks their own hashes, and the SDK's ledger that refuses searches also refuses them by hash and by receipt.

**Attack.** An independent review read both searches and ran the SDK's tests. The fix holds for every block that lies 256 below the head, and for every final block if a ledger never abandons more blocks than its finality takes.
A backend whose abandoned fork is still as high as the head can hide a grant in the newest blocks. Its own head would pass for the newest block too, so a reader cannot tell it from a reorganization. The ported tests are as strict as before.

A second review showed that case in both clients, in two forms, and repaired both. Each gave `Denied` to an allowed reader.

- **A search by height reached the fork.** The blocks that are not final, 256 at most, are now read by their hashes before anyone is denied. The tests are `a_fork_as_high_as_the_head_hides_no_list_that_is_not_final` and "a fork as high as the head hides no grant that is not final".
- **The call for the head reached the fork**, which then confirmed a gateway's denial. A backend that has stopped makes no higher block, so a denial must now hold in a higher block too, and a search for lists starts no lower than that. The tests are `a_head_on_an_abandoned_fork_confirms_no_denial` and "a head on an abandoned fork confirms no denial".

All four fail without the repair. It costs up to one block for each denial, and for each read that must search for its lists. While the ledger makes no blocks, both end as a delay. A search that the shortcuts do not end takes about fifteen more calls.
It assumes that an abandoned fork which is as high as the head is no higher, and began after the final block. A client that hears two rising heads from stale backends, and has never heard from a live one, cannot know that they are stale.
Ported tests: the Rust client's scripted ledger now makes a block whenever it is asked who may read, and the SDK's ledger with a lowered head now raises it. "a false refusal is not confirmed by a block older…" gives two stale heads where it gave one, since one alone can no longer confirm anything.

A third review attacked that repair. It found no false denial within those assumptions, and one new stall, which has since been fixed for allowed readers: [idle-ledger-stalls-a-search](idle-ledger-stalls-a-search.md).
In the SDK a stranger was still denied when the final block was the head, when it was the first block, when every other head was stale, and after the head had stood still for 12 s. Payday on anvil passed with its denials, as did the short storm with its strangers, and five of the fault tests, with lying gateways, stale backends and a ledger that stops. The review only read the audit, and did not measure what the waiting strangers of a flood ask of the ledger, which is five heads a second each.
The three ported tests are as strict as before, and each failed against a planted fault. For the Rust ledger those were a search that ends at its own last block, a failed search that denies, and a denial of a request that is in a block. In the SDK they were a search that reads no receipts, and a client that forgets its highest head.

**Commits.** 7d4fb32, f7a4914.
