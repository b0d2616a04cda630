# gasless-spends-do-not-take-turns: of several gasless spends only one went through

**State:** fixed

**Found by.** An independent test of the contracts and their clients.

**How it showed.** The others exited 8 at once, as "busy".

**Cause.** The relayer turned a worker's second call away, and the client never asked again.

**Fix.** Calls wait for their turn at the relayer. A spend that another has overtaken is made anew, once the final ledger agrees that it is stale.

**Test.** `e2e/clerks/gasless.rs`.
