# third-batch-proof: a handle that only its third batch had recorded could not be proved
**State:** fixed

**How it showed.** On a real store, four complete batches listed one handle, and only the third had a checkpoint. The operator's proof led to the first. With seven operators down, that checkpointed value could not have been read, against O9.

**Cause.** An operator knew two batches for a handle: the first to emit it, and the first other to be complete.

**Fix.** A later batch keeps a list of its repeats until its record is final, and they then point to it. A handle that has such a pointer is in no further list. A list of all batches for each handle was rejected, since junk could make it grow with every block.

**Cost.** Two new tables, which a store of the same format simply lacks. Handles of three or more batches cost up to 32 bytes in each unrecorded batch, and one entry for good. The time is unmeasured. Batches that were complete before this change get no pointer.

**Test.** `a_handle_of_many_batches_is_proved_by_the_only_one_that_is_recorded` failed before the fix, when it could not yet tell the engine of the record, and passes with it. Real processes were not run.

**Attack.** Not yet attacked.
