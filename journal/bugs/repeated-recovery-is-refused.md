# repeated-recovery-is-refused: a recovery exited 4 although it had taken over

**State:** fixed

**Found by.** Payroll under faults, seed 99101, twice.

**How it showed.** A killed `recovery use` was run again at once, and said that its key does not act for that worker.

**Cause.** The first try's transaction landed after the second had read the worker's keys.

**Fix.** After that refusal the client reads them again, and goes on if it is the owner.

**Test.** Two takeovers at once, at the end of `spends_take_turns…` in `e2e/clerks/gasless.rs`.
