# dashboard-green-without-ledger: the network's page said "All 10 nodes are up" while no block was sealed

**State:** fixed

**Found by.** An independent review of b897c52, which looked at the pages and the local network.

**How it showed.** The ledger was frozen, and after 75 s the badge was still green.

**Cause.** The verdict asked only which nodes said that they were ready.

**Fix.** The page calls the network well only once it has seen the head rise. After 30 s without a new block it says "No new blocks: everything waits", and tries the other gateways, since it may be only one that has lost the ledger.

**Cost.** The verdict comes one block after the page opens. On a ledger that seals less often than every 30 s, it is red between blocks.

**Test.** `apps/web/test/dead-ledger.test.ts`, which is the first case, and passes, and "calls the ledger well only while its head rises".

**Attack.** An independent review found a false alarm that the fix had brought. One gateway that overstated its head made the page say "No new blocks" for good, since no honest head ever passed it. A head is now held only against the same gateway's earlier ones. "does not call the ledger stalled because one gateway overstates its head" fails without that.
A second independent review ran both tests and the frozen ledger, and only read that repair. It found no false alarm with honest gateways. A gateway that makes up a rising head can still hide a stall from a page that asks it.
Such a gateway can still cause the warning for a few seconds, until the page has asked another twice.

**Commits.** bee8f80, 816e6a3.
