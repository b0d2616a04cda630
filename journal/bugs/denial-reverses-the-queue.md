# denial-reverses-the-queue: in a backlog, one denied read made the SDK open the oldest reads last, and they timed out

**State:** fixed

**Found by.** The check of the promises (the audit, seed 55001).

**How it showed.** Seed 55001 of the audit failed `answered` on `b9769ec`. During the act with lying key nodes and gateways, the readers had a backlog. From then on 477 reads waited over 40 s after their ninth answer,
while newer ones were opened. When the load stopped, two minutes later, they ended newest first, and 26 had timed out after 150 s. That breaks R11, by which bad gateways cost only time.

**Cause.** The queue of `workerEngine` serves the newest job first once a caller has given up, until it is empty. It takes any abort that drops a waiting job for that. But a read also aborts its jobs when it ends in any other way,
such as a true denial while a job for another gateway's line still waits. No read of that run had timed out before the order turned. The record does not show which read turned it.

**Fix.** An action that has ended aborts what is left of it with a reason of its own, which the queue does not count. So only a time-out, or an abort by the application, is giving up.
That too turns the order only if the caller was at the front or had begun, and only for 32 actions. A true overload keeps renewing those turns.

**Cost.** In an overload, an old action is now tried at least once in 33 turns, and may time out halfway. On a simulated clock, at 1.05, 1.4 and 3 times the capacity of four threads, reads opened at 94% of that capacity or more.

**Test.** `a read that is denied while one of its jobs waits does not put the oldest last` in `sdk/test/engine.test.ts` fails without the fix. The first case passed when it was [played again](../checks-of-the-first-release.md#the-latest-check).

**Attack.** An independent review broke the first fix, which had only the reason of its own. With a backlog of half a time-out, and reads that came exactly as fast as they were opened, one abort by the application still made the oldest reads time out.
In order of arrival none does. The review added the two bounds on the reversal, and two tests in `engine.test.ts` that fail without them: `one caller who gives up at the front of a backlog…` and `callers who keep giving up at the back…`.
The older test of an overload passes unchanged. An application that aborts the read at the front at least once in every 32 still looks like an overload, and keeps the order turned.
`a read that has ended does not look to the engine like one that gave up` in `network.test.ts` now holds the abort that ends every attempt in `decrypt.ts`. The one after a grant is found early was only read.

A second review ran the queue from before and after that repair on a simulated clock: random arrivals at 1.05, 1.4 and 3 times the capacity, 1 to 16 threads, and short, long and mixed time-outs. Nothing collapsed.
In most of the 48 cases the two opened about as many reads. The repair lost most where one read in ten never timed out, at 1.4 times the capacity: 82% of it against 95%. It gained most with mixed time-outs: 96% against 88%.

**Commits.** e70bc29, 237f47e.
