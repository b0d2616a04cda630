# new-file-pays-a-cancelled-pay: a new proposal file paid a cancelled pay, and asked nobody

**State:** fixed

**Found by.** An independent test of the fixes to firms.

**How it showed.** The refusal advised a new file, and that exited 0 with the payments paid.

**Cause.** The first fix knew of the cancellation only through the file.

**Fix.** [The run is marked in the contract](running-pay-lifts-a-cancels-hold.md), and the look at the file is gone. `abandon` still stops only what is on its way (N9), so a repeated `pay` after it finishes payments that were approved and sent. It no longer needs `--run`.

**Cost.** None.

**Test.** `e2e/clerks/second_thoughts.rs`.
