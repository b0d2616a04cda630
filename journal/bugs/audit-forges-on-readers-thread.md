# audit-forges-on-readers-thread: the audit's lying key nodes held up the readers who were to name them

**State:** fixed

**Found by.** The check of the promises (the audit, seed 55001).

**How it showed.** Seed 55001 of the audit failed `named` on `2fbb179`. No reader named a lying key node within the 6 s in which one was needed, and the first naming came after 24 s.
In the act with four lying key nodes, reads took 16 to 31 s from their ninth answer to their end, against 0.3 s before it.

**Cause.** A fault of the test. The lying key nodes sealed and signed their answers on the audit's main thread, which also runs every reader and hands out the SDK's work of verifying.
That act had 6,448 forgeries of about 2.6 ms each, which is over half of its 29 s. A replay of its reads without any node took 0.6 s for the median read if the answers were forged beforehand, and 3.6 s if they were forged on that thread.
The replay reached 12 s only with a guessed load for the rest of the audit, and never the full 16 to 31 s.

**Fix.** Each lying key node has a thread of its own, as the lying operators already had. They still learn the truth on one stream, and tell the same lies. No limit, load, seed or check has changed.
An act's waits begin once the liars' threads have started, as for the operators. A liar now derives the id of a shared request by itself.

**Cost.** None to the system. The liars should answer sooner, which was not measured.

**Test.** The audit itself. Seed 55001 was [played twice more](../checks-of-the-first-release.md#the-latest-check), and kept `named` both times: the first liar was named after 1 s and after 3 s.
The first of those runs failed `answered`, by [denial-reverses-the-queue](denial-reverses-the-queue.md). In the second, the median read of that act still took 6 to 11 s from its ninth answer, and the audit's main thread was up to 87% busy.
So forging was not all of that delay, and a busy machine can still starve the audit.

**Attack.** An independent review read this change and two additions that came with it, and ran none of them.

- **The liars' threads: as strict.** The same seats are drawn by the same dice, and tell the same lies from the same stream. Their refusals no longer wait for the main thread, and each answer makes one trip to it for the truth. No limit, pause or check has changed, and a forgery keeps the time at which it was made.
  The test was not the only cause: four liars also made the SDK's reads four times as dear, which is [liars-spoil-batches](liars-spoil-batches.md).
- **The intruder's shared requests: as strict.** Every earlier want is still made, and comes before the new ones for its request. They share the limit of 2,000 open questions, which can delay a want but drops none.
- **New hazards in `payroll-under-faults`: no check is weaker, but two of them displace older faults.** With `full`, seven kills in ten come after up to 3 s of failed writes, so only three strike a node in ordinary work, where all did.
  With `backups`, the three restarts in ten that `disks` left with an untouched folder get a mixed one, if the folder has two parts. So a run with the default hazards does not stand for the earlier one. That needs a run with `--hazards disks files clerks raw fronts cuts clocks strangers` as well. `bidders` only adds.

**Commits.** 42685da.
