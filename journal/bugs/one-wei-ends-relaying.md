# one-wei-ends-relaying: one wei stopped a worker

**State:** fixed

**Found by.** An independent test of the command line.

**How it showed.** After anyone sent a worker one wei, `collect`, `advance`, `recovery` and spends exited 4 for lack of gas.

**Cause.** The command line used the relayer only at a balance of exactly zero. The pages already asked whether the balance pays for a whole advance.

**Fix.** A worker with under one ether signs each call so that anyone may send it. The command sends it itself, and gives it to the relayer if the balance does not pay for it. A threshold alone would have left those just under it at the relayer's mercy.

**Cost.** Such a worker also pays for checking the signature, and for its nonce.

**Test.** `a_worker_with_too_little_gas_is_relayed`, in `apps/cli/tests/e2e/clerks/slips.rs`. `a worker who was sent one wei is still relayed`, in `apps/web/test/true-figures.test.ts`.
