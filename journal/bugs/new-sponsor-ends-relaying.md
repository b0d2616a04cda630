# new-sponsor-ends-relaying: changing a firm's sponsor stopped gasless workers

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** After `payroll sponsor`, and still after `quota sponsor`, `collect` exited 8.

**Cause.** The old sponsor stops counting when another is named, and nothing asked for the new one's quota.

**Fix.** `quota sponsor` asks for a quota, as `payroll create` does. Until there is one, the relayer counts the firm's creator, if that still agrees to sponsor it.

**Test.** `e2e/clerks/gasless.rs`.
