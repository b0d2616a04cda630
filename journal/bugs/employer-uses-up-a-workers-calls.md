# employer-uses-up-a-workers-calls: an employer could use up a worker's relayed calls

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** After 42 of the employer's own `claimCover`, the worker could not collect.

**Cause.** The relayer charged the worker that a call named, whoever had signed it.

**Fix.** It pays only if the signer acts for that worker.

**Test.** `e2e/clerks/gasless.rs`.
