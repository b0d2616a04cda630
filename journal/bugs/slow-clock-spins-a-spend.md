# slow-clock-spins-a-spend: a slow clock made a gasless spend wait out its time-out

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** With the machine two hours behind, `token withdraw` tried again until its time ran out.

**Cause.** The expiry came from the machine's clock.

**Fix.** It comes from the ledger's newest block.

**Test.** `e2e/clerks/gasless.rs`.
