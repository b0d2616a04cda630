# audit-forges-on-readers-thread: the audit's lying key nodes held up the readers who were to name them

**State:** fixed

**How it showed.** Seed 55001 of the audit failed `named` on `2fbb179`. No reader named a lying key node within the 6 s in which one was needed, and the first naming came after 24 s.
In the act with four lying key nodes, reads took 16 to 31 s from their ninth answer to their end, against 0.3 s before it.

**Cause.** A fault of the test. The lying key nodes sealed and signed their answers on the audit's main thread, which also runs every reader and hands out the SDK's work of verifying.
That act had 6,448 forgeries of about 2.6 ms each, which is over half of its 29 s. A replay of its reads without any node took 0.6 s for the median read if the answers were forged beforehand, and 3.6 s if they were forged on that thread.
The replay reached 12 s only with a guessed load for the rest of the audit, and never the full 16 to 31 s.

**Fix.** Each lying key node has a thread of its own, as the lying operators already had. They still learn the truth on one stream, and tell the same lies. No limit, load, seed or check has changed.
An act's waits begin once the liars' threads have started, as for the operators. A liar now derives the id of a shared request by itself.

**Cost.** None to the system. The liars answer sooner, so more reads meet them.

**Test.** The audit itself. Seed 55001 is played again with this change, and [listed with the promises](../docs/promises.md#the-latest-check).

**Attack.** Not yet attacked.
