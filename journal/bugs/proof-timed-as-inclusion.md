# proof-timed-as-inclusion: the benchmark counted a worker's proof of cover as the ledger's delay
**State:** fixed

**Found by.** An independent review, which looked for the cause of slow advances in `storm`.

**How it showed.** By reading, and then in the record of `squall`. A first draw's wait for inclusion began when the advance was due, though the draw cannot be sent until its worker's cover is proved.
So the report blamed the ledger for two transactions and a decryption, in each scenario that has advances. Of those, `payday-full` has a limit on inclusion. No answer was wrong.

**Cause.** [The proof](frozen-credit.md) was put before the draw, and the draw kept its old due time.

**Fix.** A draw is due in a block when its advance is due or its cover is proved, whichever is later. The class `credit` still has the whole wait.

**Cost.** None. No limit changed.

**Test.** `a_short_storm_breaks_no_promise` has a further assertion, which failed without the fix.

**Attack.** An independent tester read the change, and did not run it. A draw's own wait for a block is still timed in full, and so is that of every pay, chain and hot transaction. A draw that is due after its cover is proved keeps its due time.
The waits of the proof's two transactions are now only in `credit`, as that of a settlement always was. `payday-full` has no limit on `credit`, so a delay of those two alone would be reported there and would break no limit. A ledger that is slow for everybody still shows in `inclusion`.

**Commits.** 95c6c7f.
