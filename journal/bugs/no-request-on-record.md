# no-request-on-record: a worker was told that nobody had asked, when an outsider had read their pay

**State:** fixed

**Found by.** An independent review of b170554, which used the pages as a worker would.

**How it showed.** The page said "No request is on record" once a tax authority's read was 4,000 blocks old. It said the same when an auditor had read the totals of a run that paid this worker alone.

**Cause.** It searched a window of blocks for a list of handles, and took finding nothing for there being nothing. Neither the window nor the list was complete.

**Fix.** An outsider can open only copies, and the contract lists the block of each grant of one. So the page starts from those lists, and searches the requests from the first such grant on.
An auditor's copy counts if its run had paid the worker, or if two treasuries that the auditor holds lie on either side of a payment to the worker.
The page says that there is no request only when that search has ended. If the ledger has fewer events than the contract lists, it says that it cannot tell.

**Cost.** The search grows with the age of the first grant, by a call for 2,000 blocks. Meanwhile the page shows who was granted what. A worker of whom nothing was disclosed needs no search at all.
The worker's and the employer's own requests through the ledger are no longer listed. The pages never make any.

**Test.** Two in `apps/web/test/false-answers.test.ts`, which both failed without the fix, and `disclosures.test.ts`.

**Attack.** An independent review tried the fix in a browser, on a running network, and found no wrong answer.
