# operator-stops-at-one-unreadable-block: a wiped operator copied nothing beyond an old block that the ledger could not give

**State:** fixed

**Found by.** An independent test of the operators' tools.

**How it showed.** A lone ledger's first segment was on an archive that was away, and the operators got new disks one at a time. Each was ready, stayed `backfilling`, and logged nothing. After the last, a firm whose blocks were all in the second segment could not pay until the archive was back.

**Cause.** Skipped blocks are read in order, and a group of eight was asked for again for ever.

**Fix.** Once a ledger that is up has failed for 5 s, the operator warns, and passes each such block as it passes one that waits for best-effort work. It copies all later blocks, and asks for the passed ones in its second reading. It is not `complete` before that, and a restart resumes before the first of them.

**Cost.** Giving up on a block too soon only delays it. Values of the unreadable blocks themselves are not copied, since only the block lists them. If every operator is wiped meanwhile, those wait for the archive. So do hurried blocks, which are taken in like new ones and cannot be left out.

**Test.** `it_copies_what_follows_blocks_that_the_ledger_cannot_give_and_those_once_it_can`, and the random histories of `the_same_when_the_ledger_often_cannot_give_an_old_block`. They hold the scheduler's part. The operator's 5 s were run only with the first case, on real processes.
