# paid-on-each-call: a stranger who hung up and called again had one request paid for again and again
**State:** fixed

**Found by.** An independent review of the fix of [gateway-gas](gateway-gas.md).

**How it showed.** In a test of the pool, a stranger brought the shared request for a firm's public value 50 times within one block, and hung up each time. The gateway sent 50 transactions, from the large budget of those who have a quota.
That breaks promise R22, and the statement that a gateway pays for each public handle once. By reading, it worked for any public value that was not on the ledger yet, for any overheard request that goes by the ledger, and for as long as no block took the request. It was not played on real processes.

**Cause.** Only an open request knew that it had been sent, and the last caller who hangs up closes it. The ledger does not show it until its block.

**Fix.** The gateway remembers which requests are on their way until a block has them or their transaction has ended. A request that is opened again waits for that transaction, and starts over if it fails.

**Cost.** 40 bytes for each request that is on its way.

**Test.** The pool's `a_stranger_who_hangs_up_and_comes_back_has_a_request_paid_for_once` is the first case. It now sends one transaction.

**Attack.** An independent review saw the test fail without the fix. It read what becomes of a reopened request when its batch fails, is not sent, is reverted, or is overtaken by another gateway's, and when it comes back as a hedge or expires. It found no second payment and no request left waiting.
The simulator, whose callers hang up and come back and whose batches fail, passed the seeds named in [too-few-want-a-payslip](too-few-want-a-payslip.md). It does not count payments.

**Commits.** 977206a.
