# unreadable-row-exits-0: any caller could stop an operator that had one damaged page, and it exited with code 0
**State:** fixed

**Found by.** An independent review of b897c52, which looked at remote workers, checkpoints and lying peers.

**How it showed.** A page of a file of values was zeroed. The operator started, and a stranger wanted those handles on a stream. It logged "cannot read the store; stopping", and exited with 0.

**Cause.** The stream only cancelled the shutdown token, which `run` could not tell from SIGTERM. Nothing repaired the row.

**Fix.** A row that cannot be read condemns the store, which is then rebuilt, as in [store-holes](store-holes.md). The check at the start finds it without any caller. Any other failure of that read is returned from `run`, and the exit code is 1.

**Cost.** None beyond that of store-holes.

**Test.** `e2e`: `an_operator_that_cannot_read_its_store_does_not_report_success`, the first case, passes. Replaced: it took any exit code but 0. It now demands that the operator, which has no peer, stays up and computes all its values again. The exit with code 1 has no test.

**Attack.** An independent review read every way out of `run`, and found none that gives code 0 without a signal to stop. It ran the first case, and saw a real operator end with code 1 when its new store could not be read either. The replaced test is stricter. [store-holes](store-holes.md) has what it found about errors that pass.

**Commits.** ccce0cb.
