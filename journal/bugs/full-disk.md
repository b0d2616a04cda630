# full-disk: a lone node whose disk filled exited, and one that started on a full disk ignored SIGTERM
**State:** fixed

**Found by.** An independent review of b897c52, which looked at the bundled ledger.

**How it showed.** When a write to the index failed with ENOSPC, the node exited, though it promises to serve reads and resume. One that waited for room at its start could not be stopped.

**Cause.** The index takes no write after one has failed, so that error was fatal. Signals were caught, but heard only once the start was over.

**Fix.** A lone node goes on serving reads until a trial write succeeds. Then it opens its folder again, in the same process. A start that fails for lack of room waits in the same way.
A signal ends a start at any point, and `/readyz` also says "waiting for the disk" when the index is what holds up blocks.

**Cost.** Opening the folder again closes the port for as long as a restart does, and empties the pool.

**Test.** `durability::a_lone_node_whose_index_cannot_be_written_serves_reads_and_resumes_when_there_is_room` and `a_lone_node_that_starts_without_room_can_be_stopped`. The first cases, `schedules.py full-lone`
and `full-start`, each held once, and `powercut.py full --nodes 1` went on in 8 rounds of 8.

**Attack.** An independent review read the reopening, for writes that are lost and for callers that keep the old files open, and found no fault. It ran nothing new.

**Commits.** cd32ae8.
