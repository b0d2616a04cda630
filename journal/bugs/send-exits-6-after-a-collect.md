# send-exits-6-after-a-collect: a spend that had collected pay said that nothing was sent

**State:** fixed

**Found by.** An independent test of the clients.

**How it showed.** The ledger went away after the collection, and `token send` exited 6.

**Cause.** `token` did not go through the function that corrects exit codes after a change.

**Fix.** It does.

**Test.** `a_spend_that_loses_the_ledger…` in `e2e/clerks/attacks.rs`.
