# third-batch-proof: a handle that only its third batch had recorded could not be proved
**State:** fixed

**Found by.** The project's own documents admitted it, and the independent reviews of b897c52 [listed it](../admitted-and-suspected.md).

**How it showed.** On a real store, four complete batches listed one handle, and only the third had a checkpoint. The operator's proof led to the first. With seven operators down, that checkpointed value could not have been read, against O9.

**Cause.** An operator knew two batches for a handle: the first to emit it, and the first other to be complete.

**Fix.** A later batch keeps a list of its repeats until its record is final, and they then point to it. A handle that has such a pointer is in no further list. A list of all batches for each handle was rejected, since junk could make it grow with every block.

**Cost.** Two new tables, which a store of the same format simply lacks. Handles of three or more batches cost up to 32 bytes in each unrecorded batch, and one entry for good. The time is unmeasured. Batches that were complete before this change get no pointer.

**Test.** `a_handle_of_many_batches_is_proved_by_the_only_one_that_is_recorded` failed before the fix, when it could not yet tell the engine of the record, and passes with it.

**Attack.** An independent review read that the store's checksum covers both tables, like every other, and that only final blocks write to them, so no reorganization touches them. The simulator now checks that no list is left in the end.
**A crash could lose the pointer.** A batch that was completed after its checkpoint, as is usual for an operator that catches up, got it only with the next final block, and a restart in between never came back to it. Such a batch now gets it when it is saved, and a best-effort one before it leaves the backlog. `a_batch_that_is_completed_after_its_checkpoint_proves_its_repeats_at_once` failed before that. A second independent review read that repair for hurried blocks too, and found no fault. A record that is final when the batch is saved gets its pointers at once, and any other holds the disk's mark back until it has them.
`a_handle_is_proved_by_its_third_batch_if_only_that_is_recorded` now runs the first case on real processes, and fails without the coordinator's call.

**Commits.** a16c989, 1431efc.
