# torn-journal: after a power cut, a ledger node refused to start
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the bundled ledger.

**How it showed.** One page of the index's last batch was not written, and every start ended with `JournalRecovery(ChecksumMismatch)`.

**Cause.** The database takes a torn batch with an intact end for corruption, and the node gave up on any error from it.

**Fix.** An index that does not open is rebuilt from the log, unless the machine is at fault (no room, no descriptors, no permission). Some damage aborts the process while the database opens.
So `index.opening` exists for just that time, and a start that finds it rebuilds the index.

**Cost.** That one start takes as long as a rebuild. A node that is killed while the database opens also rebuilds, though nothing was wrong.

**Test.** `damage::an_index_whose_last_batch_is_torn_is_rebuilt` and `an_index_that_crashes_one_start_is_rebuilt_by_the_next`. The first case, `schedules.py torn-journal`, held once.

**Attack.** An independent review ran the rounds that [index-gap](index-gap.md) lists, and every damaged journal was rebuilt or harmless. By reading, a kill while the database opens, on a node that
also has a damaged old block, makes one start refuse, and the next one succeeds.

**Commits.** cd32ae8.
