# restart-forgets-paid-work: a restart put paid work back behind junk

**State:** fixed

**Found by.** An independent test of the operators.

**How it showed.** A covered total had paid for a best-effort payment. After an operator restarted, that payment's marked pay timed out.

**Cause.** Only memory knew what was paid for. A restart did not read the paying block, or passed over its payments because its batch was packed or copied.

**Fix.** A new table keeps the paid programs from when the paying block is final until their batch is packed. A packed or copied block's payments count too, which covers an empty disk. Older stores lack the table, and open unchanged. A first version also took up programs of blocks that were yet to be read again, before their operands, which the random histories and the simulator caught.

**Test.** `work_that_was_paid_for_stays_ahead_of_junk_wherever_a_restart_resumes`.
