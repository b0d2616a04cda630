# operator-stops-reading: with 8 million operations undone, an operator read no further block

**State:** partly fixed

**Found by.** [The project's own documents](../best-effort.md) admitted it.

**How it showed.** In the engine, with a small bound, a block that could hold a payslip stayed on the ledger until work that nobody waits for had made room. No answer was wrong. It takes quotas that add up to more than the operators can compute, or no registrar.

**Cause.** Covered work lived only in memory, where any request can raise it.

**Fix.** From 13/16 of the bound on, covered tasks that nobody waits for go to disk, in pages of 256 operations. A page comes back when a request or an urgent task needs it, and otherwise in the ledger's order. A restart reads those blocks again, so the pages need no repair and no migration.
The random histories found four faults in the first version: an operation that is emitted twice can stand later in a manifest than what needs it, a repeat brought work back that then waited for the next event, wanted pages starved the oldest, or a reverted handle stayed in the window. The last two were mended together, so one of them may have been harmless.

**Cost.** Below that mark, look-ups in an empty table. Above it, the coordinator encodes and reads pages, which was not timed. No run on real processes reached it.

**What is open.** Memory still holds about 100 bytes for each operation on disk, so an operator stops at about 30 million. By arithmetic that is over 40 minutes of work for 96 slots, and after 30 all old work passes payslips anyway. For 960 slots it is five minutes.
An operator that is still taking in blocks which it skipped puts nothing on disk. Left to try: the index and the manifests on disk too.

**Test.** `work_that_nobody_waits_for_does_not_keep_an_operator_from_reading_a_payslips_block` lost its mark. Two tests beside it hold the way back, and `the_same_when_covered_work_goes_to_disk_for_want_of_memory` passed 50,000 histories.
`nor_does_ten_times_as_much_as_its_memory_holds` is expected to fail.
