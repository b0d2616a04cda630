# dashboard-green-without-ledger: the network's page said "All 10 nodes are up" while no block was sealed

**State:** fixed

**How it showed.** The ledger was frozen, and after 75 s the badge was still green.

**Cause.** The verdict asked only which nodes said that they were ready.

**Fix.** The page calls the network well only once it has seen the head rise. After 30 s without a new block it says "No new blocks: everything waits", and tries the other gateways, since it may be only one that has lost the ledger.

**Cost.** The verdict comes one block after the page opens. On a ledger that seals less often than every 30 s, it is red between blocks.

**Test.** `web/test/dead-ledger.test.ts`, which is the first case, and passes, and "calls the ledger well only while its head rises".

**Attack.** Not yet attacked.
