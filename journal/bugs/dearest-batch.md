# dearest-batch: a pay batch could need more gas than the command line gave it

**State:** fixed

**Found by.** Independent reviews of the fixes of [kept-list-hash](kept-list-hash.md) and [out-of-gas-as-refusal](out-of-gas-as-refusal.md).

**How it showed.** An independent review paid 25 workers, the default batch, with all that makes a payment dear: an instalment, a new year, a new group of runs, a period's second run, and unrecorded best-effort work under every operand. That took 16,835,778 gas, and the client allowed 16,325,000. `pay` would have said to run it again, which cannot help. This was run on the contracts, and not through the command line.

**Cause.** The limit was a sum of two cases that were measured apart. Periods and best-effort work were in neither.

**Fix.** The limit comes from a test of all of them together. A payment gets 695,000 gas: it takes about 663,000 in a default batch, and took 680,000 in one of 200.

**Cost.** The default batch is 23 workers where it was 25, so that it still fits Ethereum's cap on a transaction. The account must hold the fee of a limit that is a ninth higher, which is not spent.

**Test.** `test_theDearestBatch…` in `Gas.t.sol`, which fails with the old limit. `test_anInstalmentFitsTheClientsLimit` is now `test_anInstalmentIsWithinItsBudget`, with the same numbers.

**Attack.** An independent review ran the gas tests: the dearest batch of 23 takes 15,697,488 gas of the 16,685,000 that it is given, which is within the cap. On real nodes, a file of 301 workers was hired in batches of 23. It searched the documents, pages and tests for the old size and limit. The help takes the default from the constant, no document outside the journal names it, and the pages send 15 at a time with an estimate. The renamed test has the same numbers. It did not look for a dearer payment, or send the dearest through the command line. `Gas.t.sol` repeats the limit by hand, so it would not notice if the client's were lowered.

**Commits.** 0083326.
