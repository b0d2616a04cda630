# operator-stops-reading: with 8 million operations undone, an operator reads no further block

**State:** open

**Found by.** [The project's own documents](../best-effort.md) admitted it.

**How it showed.** In the engine, with a small bound, a block that could hold a payslip stays on the ledger until work that nobody waits for has made room. No answer is wrong. It takes quotas that add up to more than the operators can compute, or no registrar.

**Cause.** Covered work lives in memory, where any request can raise it.

**Fix.** None was built. Reading on would only exchange the wait for running out of memory. The cure is to let unrequested covered work wait on disk, as best effort does.
But best effort is found there by its program, which the paying event names. Covered work is needed by its handles, so that takes an index on disk of every undone handle, with its own repair and migration.

**Test.** `work_that_nobody_waits_for_does_not_keep_an_operator_from_reading_a_payslips_block` is expected to fail.
