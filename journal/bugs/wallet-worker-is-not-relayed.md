# wallet-worker-is-not-relayed: a contract wallet's pay could not be spent without gas

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** `token` showed $0 and refused the withdrawal.

**Cause.** `token` looked the worker up by the key's own address only.

**Fix.** It takes `--wallet` and `--hired-as`, as the worker's other commands do.

**Test.** `e2e/clerks/gasless.rs`.
