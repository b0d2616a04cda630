# restore-forgets-a-cancel: a repeated pay could release a run whose cancellation a restore had lost

**State:** fixed

**Found by.** A suspicion of an independent test of restores.

**Cause.** A run from before a restore counted as held, but not as stopped, and `pay` releases its own file's hold.

**Fix.** It counts as stopped.

**Cost.** After a restore, a run that was due takes a `release`, where repeating its `pay` was enough.

**Test.** `Restores.t.sol`.
