# denial-reverses-the-queue: in a backlog, one denied read made the SDK open the oldest reads last, and they timed out

**State:** fixed

**How it showed.** Seed 55001 of the audit failed `answered` on `b9769ec`. During the act with lying key nodes and gateways, the readers had a backlog. From then on 477 reads waited over 40 s after their ninth answer,
while newer ones were opened. When the load stopped, two minutes later, they ended newest first, and 26 had timed out after 150 s. That breaks R11, by which bad gateways cost only time.

**Cause.** The queue of `workerEngine` serves the newest job first once a caller has given up, until it is empty. It takes any abort that drops a waiting job for that. But a read also aborts its jobs when it ends in any other way,
such as a true denial while a job for another gateway's line still waits. No read of that run had timed out before the order turned. The record does not show which read turned it.

**Fix.** An action that has ended aborts what is left of it with a reason of its own, which the queue does not count. So only a time-out, or an abort by the application, is giving up.

**Cost.** None.

**Test.** `a read that is denied while one of its jobs waits does not put the oldest last` in `sdk/test/engine.test.ts` fails without the fix. The first case is [replayed in the record](../docs/promises.md#the-latest-check).

**Attack.** Not yet attacked.
