# proof-timed-as-inclusion: the benchmark counted a worker's proof of cover as the ledger's delay
**State:** fixed

**Found by.** An independent review, which looked for the cause of slow advances in `storm`.

**How it showed.** By reading, and then in the record of `squall`. A first draw's wait for inclusion began when the advance was due, though the draw cannot be sent until its worker's cover is proved.
So the report blamed the ledger for two transactions and a decryption, in each scenario that has advances. Of those, `payday-full` has a limit on inclusion. No answer was wrong.

**Cause.** [The proof](bug-frozen-credit.md) was put before the draw, and the draw kept its old due time.

**Fix.** A draw is due in a block when its advance is due or its cover is proved, whichever is later. The class `credit` still has the whole wait.

**Cost.** None. No limit changed.

**Test.** `a_short_storm_breaks_no_promise` has a further assertion, which failed without the fix.

**Attack.** Not yet attacked.
